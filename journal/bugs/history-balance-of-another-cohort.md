# The balance of histories was that of another cohort

**Found by** a model that used the product as an analyst, and checked an OMOP report against its own SQL. A standardised difference of 0.31 was printed as 0.60 beside a negative control, and as 0.75 with `trim`.

**Cause.** A site summed the flags over every row that it held for the study, including the trimmed and those kept only for other outcomes. The combiner divided by the arms of the main cohort. Effects were not touched.

**Fix.** The sums take the patients of Table 1. A flag's share still comes from the fitting rounds, since a share for the main cohort would be one more thing for a site to send. Its column is headed "All who entered".

**Test.** `tests/learner/sparse/test_history_balance.py`. Both of its tests failed first.
