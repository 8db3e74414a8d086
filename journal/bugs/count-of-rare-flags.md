# Flags that about one patient a site has were not adjusted for

**Found by** the model that mended [rare confounders](rare-confounder-small-sites.md), which left it open.

**Cause.** No site may send the sums of such a flag, and none can learn its coefficient from one patient.

**Fix.** A site with three or more flags that under 20 of its rows have fits one more term in its correction: whether a patient has none, one or more of them (`rare_flags.py`). Nothing more leaves the site.

The mean estimate over eight new draws of 6,000 rows with no effect. The standard error is about 0.011.

| Flags | Rows a site | Before | After |
|---|--:|--:|--:|
| 20 of 0.2%, each adding 4 to both log odds | 200 | 0.081, covered in 1 | 0.019, covered in 8 |
| 30 of 1%, each adding 1 | 200 | 0.034 | 0.006 |
| 30 of 1.5%, adding 0.2 to 1 | 500 | 0.005 | 0.000 |
| 30 of 1% that do nothing | 200 | -0.003 | 0.002 |
| 30 of 1%, half adding 1.5 and half taking it off | 200 | 0.042 | 0.042 |

**Test.** `test_main_effects.py::test_flags_that_one_patient_a_site_has_are_adjusted_for`.

**Cost.** Where the flags do nothing, the standard error is 3% larger.

**Open.** The last row, whose bias is [only allowed for](rare-flags-both-ways.md).
Not tried: sums over groups of such flags, dealt differently at each site, might give each flag's sign. They would need their own check against differencing.
