# The headline counted patients with many rows for less

**Found by** a tester, with the script `frequent_patients_skew_headline`.

**How it showed.** One patient in 200 had about 60 admissions, and was harmed by a drug that helped the rest. The headline was -0.015 (-0.020 to -0.010), for +0.010.

**Cause.** A patient could add only a few times the mean rows of a patient to any sum. That limit also cut her place in the population, for which no model makes up.

**Fix.** The Census measures how many rows patients have, and the limits follow that. [The decision](../frequent-patients.md) has the details.

**Test.** `test_the_headline_counts_every_row`.
