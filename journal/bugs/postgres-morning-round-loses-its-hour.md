# The 08:00 round in Shanghai was read as midnight

**Found by** a tester (`postgres_morning_round_loses_its_hour`). The result was -0.069 for -0.092. No release had it.

**Cause.** A column of nearly all UTC midnights was taken for dates with no doubt, though only summer time can show that.

**Fix.** The doubt is kept, and a study that it would change is asked. Columns of midnights alone are tried together, so the days between two of them raise no question.

**Test.** `test_a_morning_round_at_midnight_in_utc_is_asked_about_beside_true_times`.
