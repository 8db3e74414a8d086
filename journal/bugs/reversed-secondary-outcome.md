# A hospital that reversed a secondary outcome stayed in it, unnamed

**Found by** a tester of 0.7.0, with the script `reversed_secondary_outcome_goes_unseen`.

**How it showed.** One of five hospitals coded readmission the other way round. The effect was -0.061 (-0.068 to -0.054) for -0.1, with no warning. As the main outcome, the same column was caught.

**Cause.** Sites sent their correlations with the covariates for the main outcome alone. The check before fitting needs rates under a quarter and over three quarters.

**Fix.** Sites send the same correlations for each further outcome that is continuous or common, with its own shared predictor among the directions. The main outcome's vote is run on each. A site that is outvoted is opened apart, and its batch counts in everything but that outcome. Where no majority can say who is right, the outcome has no estimate. The script now gives -0.101 (-0.109 to -0.093).

It costs nine numbers and a count for each such outcome. They are charged at up to 0.036 mu squared for the outcome, and 0.036 in all for being in the cohort. With ten such outcomes, a summary grew from 4.1 to 4.9 kB, and combining 300 sites took 0.8 s for 0.25 s. The vote is about 0.1 ms for each site and outcome. It named no site for any of 600 sound outcomes, in 60 networks of two to eight hospitals.

A first version heard sites that the dictionary vouches for, and one of them made a sound site's outcome look unrelated. They now have no say, and an outcome is called unrelated only if the median site shows a strong pattern.

A check at the site was considered, which would need only one bit. It has no witnesses, so a large site that was reversed would have turned the shared model round, and the sound sites would have left.

**Test.** `tests/combining/judging/test_miscoded_outcomes.py`.
