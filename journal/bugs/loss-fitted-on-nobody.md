# Further outcomes took their weights for censoring from an outcome that saw next to none

**Found by** the random studies of `benchmarks.accuracy.every_figure`.

**How it showed.** The main outcome came within days, and most of one arm stopped on day 30. A negative control's hazard ratio was 0.67 (0.61 to 0.74), for 1.

**Cause.** An outcome shared the main one's model of censoring unless their ends disagreed. They cannot disagree after the main event, so that model rested on the few patients who had not had it by day 30.

**Fix.** An outcome shares a model only if that saw a quarter of its losses. Otherwise it gets its own, as one with another end does.

**Test.** `test_a_main_outcome_that_everyone_soon_has_spoils_no_weights`.
