# A women's hospital was refused where the cohort barred men inside an OR

**Found by** the fixer of [sex-zeros-trusted](sex-zeros-trusted.md), as that fix's cost. 0.3.0 has it too.

**How it showed.** Under `(male = 0 AND age >= 50) OR (male = 0 AND worst > 1)`, or `COALESCE(male, 1) = 0`, the hospital's `male` was taken for a flag of zeros.

**Cause.** Only criteria that read that stored column alone were tried.

**Fix.** The whole cohort is tried on a patient of each sex, with its formulas, and with every test of another column free to go either way.

**Test.** `test_unlike_hospitals.py::test_a_womens_hospital_stays_in_however_the_cohort_bars_men`. The next test is the guard.

**What cannot be mended.** In a cohort of both sexes, the hospital's table is exactly that of one whose `male` was filled with 0. Counting it in the subgroup of women would put the
second one's men there, so it is left out and named. A column `female` of ones, or the text `F`, is trusted.
