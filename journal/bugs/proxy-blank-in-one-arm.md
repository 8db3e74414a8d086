# An outcome proxy that one arm seldom had biased the effect

**Found by** a tester, with `proxy_blank_in_one_arm_biases`.

**How it showed.** A test was made for 95% of the treated and 20% of the controls. A true 0 came out as -0.29, with a stated error of 0.06.

**Cause.** A recorded value stands for the blanks, so its terms are multiplied by five. Two limits then cut only those rows: that on a patient's share of the bridges' moments, and the clip on the outcome's bridge.

**Fix.** In the moments, every row of a kind counts by its chance of having the proxies, so the limit seldom bites. That weight reads only covariates and the arm, so the bridges' equations still hold.
In the arms' sums, the bridge may go as far as that measure's noise has room for. The other sums keep the old clip.

| Change | Draws | Mean | Spread | Stated error | Covered |
|---|--:|--:|--:|--:|--:|
| None | 24 | -0.29 | 0.145 | 0.061 | 71%, by its allowance |
| No clip | 8 | -0.08 | | 0.094 | |
| Rows count in full from a chance of a half | 8 | -0.09 | | 0.054 | |
| Rows count by their chance | 24 | -0.07 | 0.117 | 0.052 | 58% |
| **That, and the wider clip** | 24 | -0.06 | 0.085 | 0.075 | 88% |
| The same, with no limit on the moments at all | 24 | -0.06 | 0.086 | 0.075 | 92% |
| No blanks | 24 | 0.007 | 0.021 | 0.028 | 96% |

Mending the moments alone made coverage worse: the allowance went, and the clip still hid a third of the error.

**Still open (W110).** The last 0.06 is not from either limit. The next thing to try is the proxy's own model, which is fitted on the same few controls that it then scores.

**Tests.** `tests/designs/test_blank_proxies.py`.
