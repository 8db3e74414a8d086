# Each subgroup has bridges of its own (W53)

**The problem.** With proxies, a subgroup was scored with the cohort's bridges. Where the hidden confounder acts the other way in a tenth of the patients, that subgroup's effect came out as 6.1 for 1, with a narrow interval.

| Option | Verdict |
|---|---|
| Withhold every subgroup of a study with proxies | Not built. It refuses sound data |
| Each site steps towards its own subgroup's bridges, with no new sums | Not built. A small site cannot step far, so the wrong answer would stay where sites are small |
| Take the subgroups' moments in the first Census | Not built. Their sizes are not known yet, so they would need the cohort's terms and noise. In a large study that is 400 patients' worth, which would leave a subgroup of 5,000 too weak |
| **One more Census, for all the subgroups, each planned as if it were the cohort** | Chosen |

The site's step, the test of strength and the allowance for bias are the cohort's code, on the subgroup's rows. A subgroup whose moments stay closed or are too weak is withheld, with the cause, unless it is nearly the whole cohort.

**Trials.** Two sites, and 15 paired draws of [`subgroup_bridges.py`](paths/subgroup_bridges.py). Cells are bias, mean width and coverage.

| Subgroup | 0.6.0 | Own bridges |
|---|---|---|
| 1,000 of 10,000, confounded the other way | 5.13, 1.48, 0% | 0.07, 0.52, 93% |
| The same, confounded as the rest | -0.01, 0.58, 100% | -0.01, 0.53, 100% |
| 2,000 of 4,000, as the rest | 0.02, 0.37, 93% | 0.02, 0.36, 93% |
| 400 of 4,000, as the rest | 0.01, 0.86, 93% | 0.01, 1.03, 93% |

**What it costs.** A small subgroup is wider, since it no longer borrows the cohort's proxies. There is one more round, and two more passes for each subgroup. With k subgroups each one's moments take the root of k times the noise, and the budget charges them together as it does the cohort's. They open only with enough patients of each arm inside and outside.

**What is left.** Curves and profiles still use the cohort's bridges, and so does the side of a contrast that is "everyone else".

**Test.** `tests/designs/test_subgroup_bridges.py`. Its first case was W53's expected failure.
