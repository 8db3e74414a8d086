# A derived washout keeps patients who are on the drug (W160)

**Found by** a tester of [the fix for washouts](washout-kept-patients-on-the-drug.md), with `derived_washout_keeps_the_treated`. It is in 0.7.0 too.

**How it showed.** A quarter of patients were on a long prescription, and the true effect was -0.20. With `cohort = "NOT lately"` the estimate was -0.198. With `derived.washed_out = "NOT lately"` and `cohort = "washed_out"` it was -0.130 and -0.132 in two draws, on 2,000 more patients, with no warning. `lately = 0 OR lately IS NULL` gave -0.134. Adding `not_already_treated` gave -0.205.

**Cause.** `asks_for_earlier_users` takes the columns that the cohort reads from `uses`, which looks through derived columns. It takes their signs from the cohort's text, which does not. A column with no test that rules earlier users out then counts as asking for them. So does one with any test that a patient with no record fails, as `IS NULL` of a count.

**Fix.** Named conditions are written out, and each tested column is worked out, by the study's own formulas, for a patient with no record of the treatment. The cohort asks for earlier users only if some test shuts that patient out. `IS NULL` of a count says nothing either way.
Her other columns are unknown, so a formula that mixes recent use with one of them, as `lately + age < 50` does, still counts as asking. To evaluate the whole cohort at once would be wrong for `lately OR age < 18`, which admits her and asks for earlier users too.

**Tests:** `test_a_washout_keeps_the_rule_however_it_is_written` and `test_a_derived_column_can_ask_for_earlier_users`.
