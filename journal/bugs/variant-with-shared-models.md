# A series' variant was wrong where the same cohort alone was right

**Found by** a model tester of borrowing, in `variant_with_shared_models`.

**How it showed.** The 15% in intensive care at 150 sites of 600 rows gave +0.047 for -0.05.

**Cause.** A variant took the main study's models if it had a tenth of the rows. Its main effects are interactions to those models, and small sites do not find them.

**Fix.** It takes them only if it has 85% of the rows, or if the main study searched and the variant's own rows would give a search of 30,000 effective rows. A refit at each site would not do, with 90 rows for 12 measures.

**Test.** `test_fit_cohort.py::test_a_cohort_too_small_for_the_wider_search_to_learn_fits_its_own`, which is 7.7 standard errors out on 0.3.0. Our first test passed there: its sites were large enough to guess the terms.

**Cost.** A small variant runs its own Map and Fit rounds.
