# An outage of every site closed fitting rounds with no answers

**Found by** a lead in the list of known bugs, which the simulator confirmed.

**The cause.** A round with no answers is given up if the rule can spare the sites that it asked. Those that it did not ask counted as present, wherever they were.

**The fix.** Only those that are online count.

**Tests:** `test_an_outage_of_every_site_does_not_skip_a_round_that_asks_only_some`.
