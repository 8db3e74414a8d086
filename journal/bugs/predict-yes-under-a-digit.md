# `predict` gave a profile of "yes" the effect of no

Found by a model tester of the connectors and clients, as a lead beside [predict-true-false](predict-true-false.md).

- **How it showed.** With the modifier `diabetes = '1'`, profiles of `yes` and of `0` both got 5.95. So did `1` under `dx = 'Y'`.
- **Cause.** The plan keeps no levels of a column that only a derived flag reads, so nothing noticed a value that no site had. The test was simply false.
- **Fix.** `unseen.py: _spellings`. A profile has no effect if it spells yes, or no, in another way than a test of that column does, and no known level is so spelt. The cause names the study's spelling.
  We did not translate it: `IN ('1', '2')` may be two types of diabetes.
- **A wrong first try.** We skipped every column that the plan encodes, and the first test still failed, since its column is also a numeric covariate.
- **Tests.** `test_a_word_that_no_site_had_does_not_get_the_effect_of_no`, `test_a_flag_that_is_spelt_unlike_its_test_has_no_effect`
- **Cost.** None.
