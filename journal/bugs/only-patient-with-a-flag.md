# The noise showed whether a site had its one patient with a rare flag

Found by a model tester of our fix for [aimed formulas](divisors-left.md). Script: `only_patient_with_flag`.

- **How it showed.** `weight + 1e4 * cjd` gave a standard error of 0.23 without her, and about 9 with her.
- **Cause.** A lone extreme is judged against the next patient who differs from the median. Where there was none, she was not lone, and set her column's range.
- **Fix.** If the outcome has a bulk, the only patient who differs in a column is lone. Both errors are now 0.23.
- **Test.** `test_the_noise_does_not_show_whether_a_site_has_one_patient_with_a_flag`, whose first two cases failed without it.
- **Cost.** Her value is brought in, as a stored outcome's would be.
- **Still open:** an outcome that is zero for everyone else, which is the third case. Bringing her in there would cut most of a rare cost at small sites.
