# Copies of a set, and copies of a design, averaged the noise away

**Found by** a tester, with two scripts of `open-guards`.

| Script | How it showed | Cause |
|---|---|---|
| `copies_of_a_set_read_one_patient.py` | One dry run with 600 copies of a definition read a diagnosis, 10 times in 10 | Each copy had its own threshold. The budget linked sets by the concepts with which they begin, and "any condition" has none |
| `account_noise_is_drawn_afresh.py` | One set's people read from 50 to 110, for a true 70 | The noise was keyed on the cohort's version, which hashes the design. The budget counted one draw |

**The fix.**

- A set's threshold in the cohort is keyed on its hash, so copies share one. The budget links sets by all that they read, so near copies are held after 33.
- A count of the whole database is keyed on the site's secret and a mark of the extract. That also covers whether an outcome is common, and its share.
- A set's hash now covers every rule and no name. It had left out `during`, `results`, `discharged_to` and `gap_days`. Two such sets of one study shared their key, so their figures agreed whenever their counts did.

The same attack had three more forms, which tests confirmed.

- As outcomes, near copies were not counted at all, though a summary says of each whether enough people have it.
- Nor were near copies whose doubt lay near its threshold. Both now count. They are linked only by the records with which they begin, or a whole table of them: a screen's rare outcomes may all be `during` one set of stays.
- Rough dates were doubted for everyone once over a quarter of an outcome's episodes had them, so one patient's 20 records moved the count from 0 to 30. Each patient now weighs the same, and no more are doubted than the excess over a quarter.

**What was not done.** The store's version was the obvious key. It hashes barred records too, so they would have changed what leaves. The mark is a hash of the people's ids and of a sample's first days of observation. It had their last days too, until a test showed that two ways to write an open period then gave two cohorts.
To key the whole row of the account alike would have been worse than the bug: the doubts are counted in the cohort, and shared noise would show whether two cohorts' counts are equal. For the same reason a `next` set, and an ATLAS set that is judged on a sample, keep the cohort's key. The budget now counts each of their draws.

K5 is still open: a rare set's threshold in the cohort is drawn again for each design.

**Tests:** `tests/site/omop/test_equal_sets.py`.

## Near copies, dealt out over several studies

**Found by** a tester of this fix, with `copies_over_dry_runs_read_one_patient.py`. Twelve dry runs, each with 30 copies that differed in `gap_days`, read 4 of 4 diagnoses: 140 and 152 sets had too few patients with HIV, and 217 and 201 without.

**The cause.** The budget knew a set by its concepts alone, so it took each study's copies for the earlier ones, named again.

**The fix.** It knows a set by its hash too, which covers its rules. The very same sets in new designs still get new thresholds without charge (K5).

**Test:** `test_near_copies_of_a_rare_set_add_up_over_studies`.
