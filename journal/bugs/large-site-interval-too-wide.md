# The headline of one site of 8M rows was 1.6 times as wide as its standard error implied (P21)

**Found by** a benchmark, and on the list of known bugs as P21.

**Cause.** The shared fit needs about 1.4M rows there, but no site read over 400,000, since it held them all in memory. Terms that were weak on so few earned a large allowance for bias.

**Fix.** A site reads as many rows as the study needs, [a page at a time](../fits-in-pages.md). In one run the allowance fell from 2.7 standard errors to 0.9, and the width from 1.61 times to 1.16.

**Test.** `tests/learner/test_pages.py::test_the_shared_fit_of_a_lone_site_reads_as_many_rows_as_the_study_needs`.
