# One time of day moved a whole column of dates

**Found by** a tester (`end_of_time_moves_all_midnights`). With a western `time_zone` it gave -0.064 for -0.1. No release had it.

**Cause.** A column held instants if any one cell had a time of day, even 9999-12-31 23:59:59.

**Fix.** Cells are counted, without fillers. If under a tenth have a time, only those move. A majority would not do: a dose at 20:00 in New York is midnight in UTC for two thirds of the year. A column with more times than that still moves whole, and one with many different hours is judged by its first batch.

**Test.** `test_fillers_and_stray_times_move_no_midnights`, `test_one_time_of_day_moves_no_midnights`.
