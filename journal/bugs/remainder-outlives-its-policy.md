# A bar stayed after it was taken out on both machines

**Found by** a tester, as a lead. It was a regression. Bars were lifted on a standby, and then on the stopped main machine. One that no file had stayed in force.

**The cause.** The standby's edit replaced the main machine's policy by what remained of it. The main machine had not heard of that entry, so its own edit did not end it.

**The fix.** A remainder ends when its policy is ended whole.

**Test:** `test_a_machine_lifts_its_own_bar_though_it_was_off_while_the_other_lifted_part_of_its_policy`.
