# An outcome of all 1s passed at one site of two

Found by a model tester of the clients and connectors. Script: `all_ones_at_half_the_sites`.

- **How it showed.** A risk difference of -0.052 (-0.062 to -0.041) for -0.1, and a control risk of 0.66 for 0.33. As a survival event there was no warning at all.
- **Cause.** The lowest rate of noes was agreed only if more than half of the sites had both answers. The manual, and the check for zeros, let a site pass only if most sites are like it.
- **Fix.** Half are enough.
- **Test.** `test_ones_are_refused_at_half_the_sites`.
- **Cost.** Of two sites, one that truly has no noes, where the other's rate gives it 50, is refused.
