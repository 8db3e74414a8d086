# Two calls of the Python client raised bare errors

**Found by** a tester, with `client_calls_crash_on_plain_use`.

**How it showed.** `series.plot()` of a dry run raised `AssertionError`, and `frame.diagnostics` a `KeyError` with no sentence, for a site that the study left out. The manual also said that a series' exported table is per 1,000, though it has proportions.

**Cause.** The plot took every measure to have an estimate, and the site was looked up unchecked.

**Fix.** A measure with no estimate is left out of the plot, which raises `NotPublished` if none is left. The site is named as unknown. The manual now gives the table's unit, since programs read that file.

**Tests.** `test_a_site_that_the_study_left_out_is_named_as_unknown` and `test_a_series_plots_only_the_measures_that_have_an_estimate`.
