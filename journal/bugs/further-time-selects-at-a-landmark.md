# A further outcome's time chose its patients at a landmark

**Found by** a tester of the fix for [a stop's time](landmark-selects-by-stop-time.md), with `further_time_selects_at_landmark.py`.

**How it showed.** A hospital allowed a column only for follow-up. Named under `follow_up.times`, it left a secondary outcome with just the 821 of 8,000 patients who had a value, and their effect was published.

**The cause.** A landmark drops from each further outcome those whose own time has ended. Only the main outcome's columns needed the role `cohort`.

**The fix.** The columns of `follow_up.times` need it too.

**Test:** `test_so_does_the_time_of_a_further_outcome`.
