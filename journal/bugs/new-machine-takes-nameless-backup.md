# A new machine took another network's backup of 0.2.0

**Found by** the list of known bugs: L4.

**The cause.** Such a backup names no network. A machine with no evidence either way took it for its own, unless its dates were impossible.

**The fix.** With no evidence it is refused, and the operator decides with `--adopt`. The guess from dates is gone.

**Tests:** `test_a_new_machine_refuses_another_networks_backup_that_names_none`. `test_a_store_of_format_1_opens` and the last line of `test_a_backup_that_names_no_network_is_told_by_its_studies` pinned the guess, and now adopt.
