# Copies widened every figure by their share of the rows

**Found by** a tester of 0.7.0, with the script `copies_of_the_treated_count_by_rows`.

**How it showed.** A centre with most of the treated had joined twice. The standard error was 0.73 times that with one copy, under a warning that intervals count its patients once.

**Cause.** One factor, from rows, served every measure.

**Fix.** Each measure has its own, from the copies' part in its variance: see [each site's share of each figure](../shares-of-a-figure.md). The ratio is now 1.01.

**Test.** `test_copies_count_once_in_every_figure_that_rests_on_them`.
