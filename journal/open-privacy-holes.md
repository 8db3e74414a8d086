# Privacy holes that stay open

What was tried against each, or why nothing was. Where a test can show one, its expected failure is in `tests/site/access/test_open_holes.py` or `tests/disclosure/test_lying_coordinators.py`.

## Tried, and failed

Each was a small change to `site/access/exposure.py`, and `paths/stricter_budgets.py` has their code.

| Id | The change | Against the campaign | Against sound work |
|---|---|---|---|
| K7 | Charge a sum that under 11 patients can move as if they all moved together | `hiv AND n < 10` rose from 0.4 to 91, of a budget of 4 | `stroke AND days <= 90`, at a site with eight strokes, rose from 0.7 to 23. So a first study of any rare, timed outcome is held |
| K8 | Judge whether a sum varies among only those whom the column moves | Held after 4 studies, where 20 were answered | `died OR later` and `moved AND NOT died` were held after 4 too, where 30 were answered |
| K20 | Charge a sealed sum however few of the site's patients are in it | Not run | A week of 200 flat studies held 133 for 84 at 60 rows, and 73 for 50 at 150 rows |

K8's padded sum and those composites have one form. They differ only in whether the reader knows the other column, which a site cannot tell.
K20's small sums are read only by subtracting totals with and without the site. A site would need to know which totals were opened, and it is not told.

For K1, we measured whether a site could cap what a request's directions give one row. Honest directions gave a row up to 9 and 20 times the usual, in two studies with a rare flag.
So a cap that spared them would hide nobody.

T12 and K11 [are fixed](bugs/sealed-study-told-more.md). Had they been given 9.5% more noise, the mean width over 30 draws would have gone from 0.2153 to 0.2175 at one site of 300 rows.

## Not tried

| Id | Why it is open |
|---|---|
| K1 | The sums that balance weights and fit hazards scale with figures of the request, and their noise does not follow all of them. The cure is to cut each patient's whole contribution, but a site's refit couples its patients |
| K2 | A false share looks like noise. Comparing two holders' shares would catch a lying holder, but not a lying driver, unless shares were signed and kept in the bundle |
| K3 | A standby that has only the table must recognise a pin, so anyone who has the table can. The only cure is the shared secret that `site_secret` asks for |
| K9, K10, K15, K21 | They need more noise, or K1's cut. [Noise in fitting](noise-in-fitting.md) measures K15's price |
| K12 | Noise that lasted from one extract to the next would give their difference exactly. Otherwise a site would have to stop describing new extracts, and the bounds on cohorts would be false |
| K16 | Analysts would have to sign studies, and sites their summaries |
| K17 | A new key leaves a published study unable to make its next version, so rotation must keep old keys for open studies |
| K22 | The budget's verdict itself reads values. With K8's padded sum, it held the fifth study if the patient had the value, and none of 20 if she did not |
| K23 | Terms and weights are no sums, so noise cannot be calibrated to them. [Shared models](shared-models-privacy.md) measures what thinning hides |
| K24 | Only the machine that sent it has any record of an answer that no round counted |

No test can show K13, which is the lack of a review. K14 needs another operating system, and K26 is a stated design.

## Leads

- **`stop` and `switch`** were already charged: `test_a_time_of_stopping_that_is_written_for_one_patient_is_charged`.
- **A subgroup that leaves out 50, under a `min_cell` of 100,** has exactly the cohort's estimate, since it is given the cohort's sums. But one that leaves out 90 becomes a trait of the profiles,
  whose sums have noise and no floor for each level, as for any modifier. That is `profile_sums_cover_small_complement`.
- **A hospital with `hold = true` is not counted in a dry run.** By reading, a dry run waits for no person, and lists the hospital as holding the study. It is counted for its trusted analysts.
  To wait would stall every count in such a network, and to answer would pass the hospital's guard.
