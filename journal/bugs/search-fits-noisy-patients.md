# The search for terms fitted the noise in costly patients

**Found by** the fixer of [uneven variance](uneven-variance.md), on rerunning `costly_flag` with 4% of patients at a cost of 14,000.

**How it showed.** Those patients' effect was -2,982 where the true models give -1,251, and the headline's interval was too wide. The outcome model had over 700 terms, and at three
of six sites it predicted worse than a constant.

**Cause.** A least-squares model has one dispersion. A term that picks out patients with 17 times the usual variance has a chi-square 17 times too large, so noise passed every threshold.

**Fix.** A site's search divides each term's statistic by how much its own patients' squared residuals exceed the usual, beyond a ratio of 1.5 (`State.noisiness`).

In the same draw, in one process, the terms fell from 728 to 148. The explained variance rose from between -0.08 and 0.11 to between 0.06 and 0.37, and the largest site's standard error fell from 44 to 32.
The worst site's estimate for the costly patients went from -10,536 to -2,610, where the true models give -2,849.

**Test.** `test_the_search_does_not_fit_the_noise_in_such_patients`. Without the fix the standard error is 1.45 times that of the true models. With one site of 20,000 rows it passed even so.

**Cost.** Two more passes over about 32,768 rows at each stage of a search, for continuous outcomes only. Their time was not measured.

**Not reached.** The search that small sites make together, and the ridge, still take one dispersion. At 16 sites of 1,200 with such patients, the standard error was 3 to 6% larger with a search than without, in three draws.
