# `predict` gave an effect for children whom the cohort left out

**Found by** a model tester of the clients, in `predict_for_excluded_children`.

**How it showed.** With `service <> 'paediatric'`, in which nobody was under 30, age 2 got -0.093 and not null.

**Cause.** A broad cohort's range was the whole table's.

**Fix.** A cohort with a number among its modifiers is described in the first round, as
[for a rescaled modifier](broad-cohort-rescales-modifier.md), which has the cost.

**Test.** `test_ranges.py::test_a_curve_keeps_to_the_cohorts_range_however_few_are_left_out`.
