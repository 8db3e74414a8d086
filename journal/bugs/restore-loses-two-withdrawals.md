# After a restore that lost two withdrawals, a standby's repeat of the first counted again

Left open by the fix for [restore-lets-standby-undo-rejoining](restore-lets-standby-undo-rejoining.md), whose author found it.

- **How it showed.** The site was withdrawn when the standby started, though it had rejoined.
- **Cause.** A registration named only the last withdrawal that its machine had ended.
- **Fix.** It also names the earlier ones that the machine has known, up to 64 in all.
- **Tests.** `test_a_restore_that_loses_two_withdrawals_does_not_let_the_first_count_again`, `test_a_rejoining_names_every_withdrawal_that_its_machine_has_known`
- **Cost.** 17 bytes in a registration for each.
- **Still open.** If the site's disk goes back too, no member that is running knows that the withdrawal was ended, and it counts again. Each of five seeds of a random walk met that or its like, in about 50 steps with many old disks and restores. It errs towards staying out, so no fix was tried: `test_a_standby_does_not_undo_a_rejoining_when_the_disk_and_the_network_both_go_back`.
