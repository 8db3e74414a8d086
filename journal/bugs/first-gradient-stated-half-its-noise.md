# The sparse model's first gradient stated half of its noise

**Found** while building the audit in `paths/unmerged-faulty-omop-sites.patch`, whose false alarms it caused.

**Cause.** The gradient at zero is the first step's gradient less its change. Both have noise, and only one variance was counted. So it had too much say in the average of later steps, and the first penalty was too light.

**Fix.** Both are counted. Its gain was not measured alone. This and the commit for [R15](miscoded-secondary-outcome-drops-its-site.md) are all that was taken from that patch.

**Test.** `tests/learner/sparse/test_descent.py`.
