# Timestamps held as 20240131083000 were subtracted as numbers

Found by a model tester of [the last such fix](digit-dates-in-least.md). Script: `digit_timestamps_pass`.

- **How it showed.** `last_seen - admitted` gave -0.0006 for -0.126, with no warning. Dates as 240131 gave -0.054, and `last_seen - FLOOR(admitted)` gave -0.043.
- **Cause.** The check knew only eight digits, and took `FLOOR` for arithmetic that takes a date apart.
- **Fix.** Six, twelve and fourteen digits are brought to eight, and it looks through `FLOOR` and `ABS`. Dates of 2000 to 2009 with no century lose a digit or more, and are left: 101 to 131 are also blood pressures.
- **It was incomplete.** The next tester's `digit_dates_other_orders` gave -231,309 for -2 from DDMMYYYY. That order, MMDDYYYY and YYYYMMDDHH are now known too.
- **Tests.** `test_nor_are_they_with_a_time_of_day_or_without_their_century`, `test_nor_with_their_year_last`
- **Cost.** None.
