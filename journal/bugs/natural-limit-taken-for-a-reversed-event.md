# Weeks to delivery were refused as a reversed event

Found by a model tester of the estimates. Script: `everyone_delivers_refused`.

- **How it showed.** Every site said that the outcome seems to mark censoring, since all who reach week 42 deliver.
- **Cause.** Any latest time that 0.5% share was taken for the common end of follow-up.
- **Fix.** It must also have half as many patients as the time before it.
- **Test.** `test_times_that_taper_off_to_a_limit_are_not_taken_for_a_reversed_event`.
- **Cost.** A reversed flag passes this check if times are coarse and the last period is a short one.
