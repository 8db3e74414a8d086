# What is still wrong with secondary outcomes

The list of known bugs had three rows on their follow-up with no test. I measured each, and `tests/whole_studies/test_open_figures.py` now shows them. None is fixed.

| Bug | World | Draws | Result |
|---|---|--:|---|
| W43 | Three sites of 8,000. One has four times the hazard and stops at 0.15 of the horizon, and one has 0.4 times and stops at 0.6 | 15 | Both risks are 0.08 low, which is nine standard errors. None covered |
| W19 | 24,000 rows, with a hazard of loss of 2.2 in the treated, times 2.7 for each deviation of severity | 60 | The treated risk is 0.009 low, and covers 85% |
| W42 | 500,000 rows at three sites, with a loss of the outcome's own | 30 | The treated risk spreads by 0.0017 for a stated 0.0012, and covers 87%. The control risk is right |

**W43** is far larger than was thought. One multiple for all short sites is a mean by their exposure, and the risk needs one by their size.
A site's follow-up is a mixture of stopping after each interval. So it could send its events and size for each of those five kinds, and each could have a multiple. That was not built.

**W42** is probably the error of the model of loss, which is fitted on 32,768 rows of a site however large that is. With all of its 167,000 rows, the spread was 0.0014 and 93% covered (`paths/longer-fit-of-own-loss.patch`).
Thirty draws cannot tell that from chance, and any fixed number of rows only moves the fault to larger sites, so it was not kept.

The model of loss has since come to [read every row](fits-in-pages.md), and W42's test passes. Its coverage at 500,000 rows was not measured again.

W43 and W19 were later fixed by [one score for every timed outcome](one-score-for-timed-outcomes.md).
