# Empty negative controls passed, and a warning quoted a figure that the result lacked

The cases `empty_controls_pass` and `control_warning_quotes_other_figure`.

- **Empty controls.** Controls whose codes matched nobody had effects of zero with tiny errors. So the check passed, and `calibrated` repeated a confounded headline.
  A control now counts only if, in some arm, 11 patients have it and 11 lack it, beyond three standard deviations of the noise. A warning names the others.
- **The figure.** The check also judges the sites that lack no covariate by themselves, and quoted their figure as if it were everyone's. It now says whose a figure is,
  there and where some site is discordant.
- **Test.** `tests/combining/test_negative_controls.py`.
