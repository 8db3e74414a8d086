# Designs whose memory or disk grows with a site's size (open)

**Found by** a tester. No fix has been tried. Each has an expected failure in `tests/whole_studies/test_open_memory.py`, at a small size. A site of 8M rows has room for about 80 bytes a row.

| Id | Script | Measured there | Cause, from reading |
|---|---|---|---|
| H40 | `small_clusters_pass_the_memory_limit` | 1,260 bytes a row, with three subgroups | Every block and measure has an array over all clusters |
| H40 | `subgroups_own_models_run_out_of_memory` | 107 MB with eight families, and 57 with two | Every family's predictions are held at once |
| H40 | `large_omop_cohort_runs_out_of_memory` | 226 bytes a patient, beside the engine | `find_patients` holds every column of the cohort |
| H40 | `grace_period_runs_out_of_memory` | 3,100 bytes a patient, with 30 days | `read_covariates` holds arrays for every patient and day |
| H41 | `frequent_visits_cost_their_square` | A table of 565,000 rows for 4,000 stays, and 35,000 for 1,000 | Each stay is joined to all of its patient's records |
