# Wide studies

A Fit round sends each model's whole curvature. In the case `wide_study_passes_memory_limit` (500 text covariates of 12 levels) that is 36 million sums.
The site reached 1,770 MiB and the coordinator 3,269 before the study was declined, after 133 s.

The planner now refuses a study after Profile if its models times its columns squared pass 12.5 million. 0.4.0 published 2,000 columns and declined 3,000.
