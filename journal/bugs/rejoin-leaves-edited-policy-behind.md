# Rejoining on a stopped machine left its edited policy behind

**Found by** a tester's lead. A person who is told to check the policy and rejoin could let a standby answer under the old one.

**The cause.** Only a running node entered the policy.

**The fix.** `site rejoin` enters it first.

**Tests:** `test_rejoining_on_a_stopped_machine_gives_the_network_its_edited_policy`.
