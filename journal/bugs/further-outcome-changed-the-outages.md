# A secondary outcome changed which outages were found

Found by the sweep of pairs of options, in its relation `b_extras`, for `grace` with `short_past`.

- **How it showed.** With emergency visits as a secondary outcome, 105 of 2,000 patients lost their prior observation. The other way round, a secondary outcome could hide a true outage from the main one.
- **Cause.** Records of the study's concepts may truly come and go, so they are no evidence of a trickle. That held for the further outcomes' concepts too, and the table of visits has few others. A set that only a further outcome read also counted as a covariate's.
- **Fix.** The cohort's outages are sought as if there were no further outcomes. Theirs are sought apart.
- **Test.** `test_another_outcome_hides_no_outage_from_the_main_one`
