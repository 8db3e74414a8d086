# The changelog said that a stored series no longer shows a wrong label

Found by a model tester of the operator's tools. Script: `stored_series_keeps_wrong_label`.

- **How it showed.** In a series that 0.3.0 ran, a variant redefined the column that another outcome read. After the upgrade, the estimate for death still stood as "hiv, wider".
- **Cause.** A stored series is labelled by the name of each study's outcome, and both outcomes were called `y`.
- **What we did.** The changelog now says so, among the results of 0.3.0 that may be wrong. That corrects our claim, and does not mend the stored label. This release makes no such series.
- **In 0.5.0.** Outcomes that share a name but not a formula get a plot each, whose heading gives the formula. It is worked out from each stored study, so the estimate stands under what it truly measures. The variant's own name stays.
- **Test.** `test_outcomes_that_share_a_name_are_labelled_by_their_definitions`.
