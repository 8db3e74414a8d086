# After a restore, `up` waited and did not say why

**Found by** a tester: `up_hangs_after_restore`. It showed "Reading tables".

**The cause.** No site of `up` runs throughout, so the network [waits for a person](../witnessed-restores.md). `up` hid the reason.

**The fix.** It prints the commands to run, and `restore` names them too. It does not confirm by itself, since its authority is on the disk that may have gone back.

**Tests:** `test_a_restored_local_network_says_what_it_waits_for`.
