# The limit on one patient took late events from the headline's risks

**Found by** a simulation, while comparing secondary outcomes with the main one. It may be part of W41.

**How it showed.** With 80 events and nine in ten censored at random, the control risk was a fifth too low, and covered 77%.

**Cause.** The limit is on a weight times a residual, and only events have large residuals. It is set from a sampling error that ignored the weights for censoring.

**Fix.** That error now counts those weights. Each patient's weight is limited before her outcome is read, and the model stands in for the rest. [The trials](../one-score-for-timed-outcomes.md) have the figures.

**Test.** `test_the_limit_on_a_patient_takes_no_late_events_from_a_rare_outcome`.
