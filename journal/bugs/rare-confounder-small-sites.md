# A listed confounder was not adjusted for if the pooled fit knew nothing of it

**Found by** model testers of the statistics and of borrowing, in `rare_confounder_small_sites` and `diagnosis_only_at_small_sites`.

**How it showed.** A flag of 2% at forty sites of 400 rows left 3 to 8 standard errors (SE) of bias. A diagnosis that only the small sites had left 5 to 13 in `equal_hospitals`.

**Cause.** A site's correction had, for every term, a prior variance of as little as 0.003 of the pooled one. That assumes that the pooled coefficient is known.
It is not if every site withheld the term, or if the sites that have such patients were not in the fit.

**Fix.** A site's main effects start from a prior of their own, of 0.2 for each standard deviation at that site, and each is tuned by itself about the group (`with_free_main_effects`).
Nothing more leaves the site. Flags are tuned one by one in the pooled fit and the search too.

| Other worlds, with no effect | 0.3.0, three draws | With a first form of the fix |
|---|---|---|
| The rare flag among 30 idle ones | 0.048, 0.016, 0.054 | -0.003, -0.007, -0.014 |
| A flag of 0.5% | 0.026, 0.013, 0.036 | 0.008, 0.004, 0.001 |
| Eight flags of odds ratio 3.3 | 0.028, 0.054, 0.042 | -0.015, 0.003, -0.003 |
| A number that confounds only at small sites | 0.033, 0.020, 0.027 | -0.003, 0.002, -0.002 |

**What failed.** That first form freed 16 effects' worth, with tails as heavy as Cauchy's. With 50 covariates it raised the SE from 1.13 to 1.35 of the oracle's; the final one has 1.15 or so.
It also overfitted a site of 12 rows, so a site now frees one effect for each 20 rows, up to eight. Heavy tails for numbers in the search raised the error in one world from 0.047 to 0.051, and were taken out.

**Test.** `tests/learner/test_main_effects.py`.

**Cost.** At 4,800 rows the SE is 2 to 10% larger.

**Open.** A flag that one patient a site has cannot be learned there, nor sent. Twenty strong ones left 6 SE, until [their count got a term](count-of-rare-flags.md).
