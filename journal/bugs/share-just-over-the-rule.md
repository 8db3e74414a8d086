# A study whose true share is just over its rule fails

**Found by** a model reviewer of [the changed tests](../changed-tests.md). **Open, and no fix is possible** while both promises below stand.

**How it shows.** One site has 410 patients, and four that refuse have 25 each. The true share of 80.4% was counted as 78.7%, under a rule of 80%.

**Cause.** A refusal's count has [0 to 10 patients of noise](one-arm-count-is-exact.md), which only adds.

**Why it stays.** With 102 patients at the refusing sites the rule is met, and with 103 it is not. A study that always publishes in the first case and never in the second tells whether one patient is in the cohort,
and the analyst chooses both the cohort and the rule. Taking the noise's mean off would publish some studies that miss their rule. So the doubt must fall on one side, and it falls on not publishing.
[Rounding on top of the noise](promise-check-and-noisy-refusals.md), which could be spared, is already gone.

**Test.** `test_open_coverage.py`, an expected failure.
