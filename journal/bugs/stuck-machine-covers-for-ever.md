# A study waited for ever on a stuck machine

**Found by** the list of known bugs: H1.

**The cause.** A machine that lacks a study's table does not decline while another might have it. A stuck one cannot look, so it might for ever.

**The fix.** A stuck machine covers for 12 hours. The site then declines, and the study can be submitted again on the working machine's table. A shorter time would end studies that a repair could save.

**Tests:** `test_a_machine_that_is_stuck_for_a_day_no_longer_covers_for_one_that_lost_its_table`.
