# Deaths with broken ids passed for a registry's strangers

**Found by** a tester (`unlinked_deaths_taken_for_strangers`). The result was -0.047 for -0.1, as in 0.5.0.

**Cause.** [A fix for registries](regional-registry-is-questioned.md) assumed that a patient whose death did not link still leaves on that day.

**Fix.** That fix is undone.

**Test.** `test_deaths_that_did_not_link_and_so_ended_no_period_are_asked_about`. It and that entry's expected failure replace the undone fix's own test, `test_a_regional_registry_is_told_from_broken_ids_by_the_days_on_which_people_leave`.
