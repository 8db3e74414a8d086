# Sites at which truly nobody has a flag were set aside by chance

**Found by** a model tester of the estimates, with `no_transplants_fails_study`. 0.3.0 has it too.

**How it showed.** Three of six hospitals had no transplant patients. They were taken to lack the covariate, were set aside, and the study failed, on one seed in five.

**Cause.** Their own estimates showed that they had none of the bias. But a site's allowance is never under its gap from the others, and a gap of two standard errors was enough to set it aside.

**Fix.** As far as a site shows that it lacks the bias, three standard errors of its gap count as noise when deciding who leaves. The allowance itself is unchanged.

| Draws of 24 with two or more sites set aside | Before | After |
|---|--:|--:|
| Sites of 20,000 | 5 | 0 |
| Sites of 5,000 | 9 | 3 |
| Sites of 20,000 that have such patients and do not record it | 24 | 24 |
| The same, of 5,000 | 24 | 23 |

Every interval covered.

**Test.** `test_lacking_kinds.py::test_sites_at_which_truly_nobody_has_a_flag_are_not_set_aside_by_chance`.

**Limit.** A flag of zeros looks the same either way. A site too small to show that it lacks the bias, or with fewer than three others to compare with, is still set aside.
