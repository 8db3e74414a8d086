# A hospital's own interval missed a rare, large harm

**Found by** the list of known bugs: W20, and the eased test T15.

**How it showed.** Over 160 networks of the test's kind, `own` covered at 87.2% of the hospitals of 8,000 patients. At those of 600, which the list blames, it covered 94.7%.

**Cause.** Default bounds cut a long tail, and the network's intervals allow for that. A site's own sums hold no count of what was cut, so its interval had no such allowance.

**Fix.** A site takes the network's allowance, as it does for the models' bias.

| | Coverage at 8,000 | Width there | Width in `prices`, in `costs`, and for a normal outcome |
|---|--:|--:|---|
| Before | 87.2% | 1 | 1, 1, 1 |
| A low variance is raised towards the network's, by what chance could take from a long tail | 92.5% | 1.13 | 1.11, 1.07, 1.05 |
| The same, by what one patient at the bound adds | 90.3% | 1.06 | 1.04, 1.02, 1.02 |
| **The network's allowance for the bounds** | 95.9% | 1.35 | 1.02, 1.01, 1.00 |

**What is left.** At 600 patients, 93% of the variance is noise, so those intervals miss one time in twenty, as they should. Two of fourteen such intervals miss in about one draw in seven. T15 is restored as 0.4.0 had it, and so will fail on about that share of changes that redraw its noise. Its forms over six draws stay expected failures.

**Tests.** `test_a_sites_own_interval_allows_for_what_the_bounds_cut_as_the_headlines_does`, and T15: `test_small_sites_allow_for_a_rare_large_harm_that_the_network_shows`.
