# A site's values all fell on one end code

**Found by** a model tester of a hospital's node, in `few_valued_covariate_saturates`. The children's hospital was a recorded bug.

**How it showed.** A grade of 1 to 4, written as 10 to 40 at one site, gave -0.061 for -0.10. A sound count with a mean of 6 at one
site and 0.4 elsewhere gave -0.085 to -0.090. A children's hospital's ages were moved onto the adults' scale.

**Cause.** Any site far from the others was left out of the knots, as being in other units. It then rescaled itself, but only if the
column was continuous.

**Fix.** Other units must now look like them: the median and the spread differ by a like factor, or the spread by 12, or the
medians by 8 of the wider spread. Any other site is mixed into the knots, even if it is not among the 64 largest. A site rescales any number. If over 2% of
its patients would still be merged on an end code, it takes its own ranks, and is flagged (`site/cohort/rescaling.py`).

**Test.** `tests/cohort/test_ranges.py`. The script gives -0.1048 for the grade and -0.0950 for the count, at a standard
error of 0.0034.

**Cost.** A covariate that one site has centred on zero can pass for another mix of patients. It is still adjusted for, but is no longer flagged.
