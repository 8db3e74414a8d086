# Tests of series that were restated or deleted

Studies no longer share models ([why](../screens.md)), so the tests of that sharing went with it.

| Test | What became of it |
|---|---|
| `test_fit_cohort.py`: the narrower cohort's effect, the cohort too small for the wider search, the earlier horizon's risk | In `test_variants.py`, as variants of a series, with the same limits on the estimate. The first has 8,000 rows a site, since 56,000 were needed only to qualify for sharing |
| `test_fit_cohort.py`: the planning rounds are the wider study's, its Score request saves them, a site fits once for both, an ill-served cohort fits its own | Deleted. Every variant fits its own models |
| `test_fit_cohort.py::test_more_noise_costs_a_budget_less` | `test_variants.py` measures what `noise` does to the estimate. `site/access/test_budget.py` checks that a series fits a budget |
| `test_reuse.py`: a changed subgroup predicts nothing | It fits nothing, and the sealed sums are compared too. Predictions are no longer kept in files, so the damaged file is gone |
| `test_reuse.py`: other studies share no predictions | Kept, with another outcome as well, less the count of files |
| `test_reuse.py`: variants that share a wider cohort's models, in either order | Deleted |
| `test_changing_sites.py::test_a_variant_takes_the_main_studys_models_only_if_made_on_its_tables`, `test_replanning.py::test_a_refusal_about_a_wider_study_does_not_leave_a_site_out_of_this_one` | Deleted. No study reads another's stage or asks about another's cohort |
| `study/test_series.py`: when a variant shares models; three errors in `fit_cohort` and `fit_horizon` | Replaced by a test that the keys are accepted and change nothing |
| `end_to_end/test_series.py`: a variant skips the rounds that fit models | Deleted. The first test still checks that a variant has the digest of the same study alone |
| `site/test_final_word.py`: a held study shows its `fit_cohort` | It shows its cohort |
