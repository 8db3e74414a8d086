# A late site was scored with a plan that knew nothing of it

**Found by** model testers of the core under faults and of combining unlike sites.

| Script | How it showed |
|---|---|
| `late_sites_confounding_not_learned` | Ten late sites of 5,000 rows kept their confounding: 6 to 14 standard errors |
| `late_large_site_skips_its_search` | A large late site took itself for the only one, and sought no terms: 30 standard errors |
| `late_site_missing_outcomes` | Its missing outcomes had no model: its own effect was 8.5 standard errors out |
| `late_sites_borrow_wrong_bridge` | Small late sites borrowed the early sites' bridges: 5 to 6 standard errors |
| `away_site_turns_off_reversal_check` | With two sites planning, no reversed outcome was looked for: 13 standard errors |

**Cause.** Planning goes on with half of the patients. The search, the allowance for bias, the pooled bridges and the check of
direction then all spoke for sites that they had not seen.

**Fix.** In two parts, since a published version fixes the round.

- Before its first version, a study is planned again, once, if the sites that came back hold over a quarter of its patients, or
  bring it to three. It then has the digest that it would have had with no fault.
- Otherwise the Score request names the sites that missed Profile or the search. From 1,000 rows such a site searches for its own
  terms with no screen, and if it finds none its residuals are tested. It borrows only as much of the bridges as it must. It is
  checked for direction against two sites. The plan has a model of missing outcomes if a late site has registered blanks in them.

Late versions in one process, four draws each. Errors are in the standard errors that the intervals imply:

| Late sites | Before | After | Half-width over 1.96: after, and on time |
|---|---|---|---|
| 6 of 5,000 rows, with a rule | +2.4 to +8.9 | within 0.4 | 0.020 to 0.039, and 0.008 |
| The same, with a product | +3.8 to +5.7 | within 0.3 | 0.022 to 0.045, and 0.008 |
| 14 of 1,300 rows, with proxies | +6.8 to +8.9 | -1.1 to +1.1 | 0.020 to 0.026, and 0.021 |

**Test.** `tests/planning/test_unplanned_sites.py`, and
`test_changing_sites.py::test_a_study_is_planned_again_for_a_site_that_matters_and_is_back_in_time`.

**Cost.** A study that is planned again takes twice the work, and twice the privacy budget for Score. A late site with confounding
of its own makes the interval 2.5 to 6 times as wide, nearly all of it allowance: the estimates were within 0.012. Submitting the
study again, with every site up, gives the narrow one.

**What failed.** A model of missing outcomes alone left the late site 1.2 to 4.5 standard errors out in six draws, since it lacked the
interaction. The unscreened search mended that at 15,000 rows. At 4,000 it was 1.1 to 3.3 out the other way, until fits were made
to converge. Counting only the site's own rows as the search's reach, even when it found terms, doubled the allowance for no gain.
Keeping planning open for everyone whom Score awaits would break the promise that earlier rounds go on.

A reversed outcome at one of two sites that planned a study was [allowed for later](mirrored-site-passes.md).
