# Weeks to delivery were refused as a reversed event: still open

Found by a model tester of the estimates. Script: `everyone_delivers_refused`.

- **How it showed.** Every site said that the outcome seems to mark censoring, since all who reach week 42 deliver.
- **Cause.** Any latest time that 0.5% share was taken for the common end of follow-up.
- **Tried, and undone.** Asking that it also have half as many patients as the time before it. A model tester of that fix then published a reversed event (`reversed_event_leap_year`: -0.003 for -0.098), where follow-up ends after 365 days, or 366 for a quarter. A ragged end and a natural limit look alike, and a refusal is the lesser fault.
- **Test.** `test_times_that_taper_off_to_a_limit_are_not_taken_for_a_reversed_event`, expected to fail, and `test_a_reversed_event_is_found_though_follow_up_ends_on_either_of_two_days`.
- **Cost.** None.
