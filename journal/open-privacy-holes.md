# Privacy holes that stay open

What was tried against each, or why nothing was. Where a test can show one, its expected failure is in `tests/site/access/test_open_holes.py` or `tests/disclosure/test_lying_coordinators.py`.

## Tried, and failed

Each was a small change to `site/access/exposure.py`, and `paths/stricter_budgets.py` has their code.

| Id | The change | Against the campaign | Against sound work |
|---|---|---|---|
| K7 | Charge a sum that under 11 patients can move as if they all moved together | `hiv AND n < 10` rose from 0.4 to 91, of a budget of 4 | `stroke AND days <= 90`, at a site with eight strokes, rose from 0.7 to 23. So a first study of any rare, timed outcome is held |
| K8 | Judge whether a sum varies among only those whom the column moves | Held after 4 studies, where 20 were answered | `died OR later` and `moved AND NOT died` were held after 4 too, where 30 were answered |
| K20 | Charge a sealed sum however few of the site's patients are in it | Not run | A week of 200 flat studies held 133 for 84 at 60 rows, and 73 for 50 at 150 rows |
| K20 | The same, but only against the analyst's own limit | One patient alone in an arm was held after 5 studies, where 20 were answered | So was any analyst's sixth study of a drug that one of the site's patients took, and her eleventh with the subgroup `age >= 90` |
| K22 | Let the verdict read no patient's value | It no longer depended on hers: 20 answered either way, where it was 20 and 4 | Three campaigns that are padded with men went from 4 studies to all 20 |

K8's padded sum and those composites have one form. They differ only in whether the reader knows the other column, which a site cannot tell.
K20's small sums are read only by subtracting totals with and without the site. A site would need to know which totals were opened, and it is not told.

K22's verdict reads values in order to see that padding hides nobody. Noise on its threshold would only move the amount of padding at which one patient decides it.

K5 has been tried both ways. Charging a rare set again in each study [held 5 of a series of 20](bugs/two-rare-covariates-hold-series.md), and one threshold for the same patients
[is an exact test](bugs/overlapping-sets-count-a-concept.md) of whether two sets differ. Its expected failure is in `tests/site/omop/test_budget_of_sets.py`.

For K6, we left each of 15 patients out of the large-scale models' rounds, in a cohort of 325. For the median one, the count told 0.5, the tally 1.2, and each of ten steps 0.8 to 1: 12.4 in all, where the charge is 2.
A coordinator sees all of those totals. An analyst sees the tally's shares, which tell 0.7, and the last coefficients, for which we have no reader. To charge 12 would, by arithmetic,
hold an analyst's second or third outcome in a cohort where one patient has had one of them. Its expected failure is in `tests/site/omop/test_true_costs.py`.

T12 and K11 [are fixed](bugs/sealed-study-told-more.md). Had they been given 9.5% more noise, the mean width over 30 draws would have gone from 0.2153 to 0.2175 at one site of 300 rows.

### K15, and what is left of K1

One patient's outcome moves a survey by 38 deviations of its noise, over all of its entries. Every patient's vector is about that long, so to cut each to a length of 1 is to multiply the noise by it.
`paths/whole_contribution.py` does that, on the same 88 draws of 11 harsh worlds of 4,500 rows. Errors and widths are multiples of the oracle's.

| Noise that hides a usual patient in | Error | Width | Coverage |
|---|--:|--:|--:|
| Each entry, as today | 1.33 | 1.49 | 98% |
| The whole of the surveys and the fits' curvature | 1.91 | 1.71 | 95% |
| The same, with 64 frequencies for 1,024, and 8 parents for 60 | 1.97 | 1.74 | 94% |
| The outcome's model alone, which leaves her treatment readable | 1.62 | 1.57 | 95% |
| The surveys alone, which leaves her readable in the curvature | 1.54 | 1.50 | 97% |

The designs that hide her widen intervals by 15% or more, and raise the error by 44%. The last would pass the expected failure without closing the hole, so it was not taken.
Noise that grew with the study would be free in large ones, but the analyst chooses the cohort. The search would have to run on sums that nobody opens.

### K23

The same script gives proposals and networks a calibrated noise. It reverses 31% of binary labels, and adds a standard deviation to continuous ones, which hides a label about as a mu of 1 does.

| Rows | Draws | Design | Error | Width |
|--:|--:|---|--:|--:|
| 120,000 | 44 | Today | 0.90 | 1.42 |
| | 44 | Noisy labels | 0.93 | 1.56 |
| | 22 | No proposals. Today's figures for those draws are 0.78 and 1.42 | 1.49 | 1.79 |
| 1.8M | 11 | Today | 1.40 | 1.30 |
| | 11 | Noisy labels | 1.96 | 1.57 |

A first run, which left continuous outcomes exact, cost only 3% and looked affordable. The whole design costs 10 to 20%, and still hides no covariate.

### K2

A true share is masks less noise, and nobody but a majority may know either. So only a zero-knowledge proof could show an auditor that it is right. Comparing holders' shares does not catch the coordinator that adds them up.

`paths/totals_against_own_effects.py` tries the one check that a bundle allows: the estimate against the mean of the sites' own, unsealed effects.
On 20 sound draws each, they differed by 0.3 standard errors at three sites of 5,000, 0.5 at two of 500, 0.8 at twenty of 150, and 1.0 where half of the rows were at tiny sites.
A limit of four times that would pass a lie of 1.2 to 4 standard errors. The expected failure's is 1.5, at two sites of 500, and would pass.

A majority could each open the total again and sign it, with the signatures kept in the bundle. That was not built.

### K16

A holder does refuse a total whose noisy counts are under the floor. Trying to make that hold against a liar showed three ways round it, each with an expected failure.

| Way | What would stop it | Why not |
|---|---|---|
| An invented site | Sites sign their labels | Not built, since the other two would remain |
| A false share of the counts, for a seed that the holder lacks | A second holder vouches for each share | With one of three coordinators down, the asker is that seed's only holder, so every study would stop |
| Two true totals that differ by the small site | No site is ever in two totals | A withdrawal, a discordant site or a small late site would then end the study |

Each such total still has the honest holders' part of the noise. To stop a lie about who submitted a study, analysts would have to sign each one. That was not tried.

### K9

`paths/lower_default_mu.py` lowers mu, in the survival study of 1,000 patients with subgroups and modifiers. Guesses are for the median patient, from 120 draws, and widths are means of 20.

| mu | Outcome guessed | Membership guessed | Main width | A subgroup's | A site's own |
|--:|--:|--:|--:|--:|--:|
| 1 | 64% | 67% | 0.116 | 0.220 | 0.180 |
| 0.7 | 60% | 62% | 0.116 | 0.243 | 0.192 |

So 0.7 meets the goal of 65%, but widens a subgroup by 10%. It also raises the uncertain thresholds from 11 to 21 patients to 11 to 27, which leaves out more hospitals. No value in between was run.

### K3

Keying every deployed site's pin by its secret passes the expected failure. But a standby without the secret then refuses the studies that it takes over, which fails `test_a_standby_carries_a_study_on_with_or_without_the_secret`.
Such a standby has only the table and what the network holds, just as the guesser does. So no pin can serve one and not the other.

### K13, K14 and K26

- **K13** is the lack of a cryptographer's review. It is no fault of the code, and no test can show it.
- **K14.** `lsof`, limited to the console's user and the caller's port, names the connection, which it did on Linux in 0.16 s. That could serve on macOS. We had no Mac to try it on, and a wrong guess would lock every user there out of the console.
  Under WSL the browser is a Windows process, which Linux cannot see.
- **K26.** A site must restart unattended, so a key to its data folder would be on the same machine, beside the source table or the password to it. Only the machine's own encryption helps. Nothing was built.

The last two have expected failures in `tests/site/test_open_machine.py`.

## Not tried

| Id | Why it is open |
|---|---|
| K10, K21 | They need more noise, or a cut to each patient's contribution |
| K24 | Only the machine that sent it has any record of an answer that no round counted |

## Leads

- **`stop` and `switch`** were already charged: `test_a_time_of_stopping_that_is_written_for_one_patient_is_charged`.
- **A subgroup that leaves out 50, under a `min_cell` of 100,** has exactly the cohort's estimate, since it is given the cohort's sums. But one that leaves out 90 becomes a trait of the profiles,
  whose sums have noise and no floor for each level, as for any modifier. That is `profile_sums_cover_small_complement`.
- **A hospital with `hold = true` is not counted in a dry run.** By reading, a dry run waits for no person, and lists the hospital as holding the study. It is counted for its trusted analysts.
  To wait would stall every count in such a network, and to answer would pass the hospital's guard.
