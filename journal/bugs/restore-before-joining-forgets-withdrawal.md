# A restore from before a site joined forgot its withdrawal

Found by a model tester of the operator's tools. Script: `restore_then_old_disk_undoes_withdrawal`.

- **How it showed.** Its standby or old disk registered and answered, though the coordinator's home had the withdrawal.
- **Cause.** A withdrawal was written again only on top of an earlier record of that site.
- **Fix.** With none, it is written on an empty one.
- **Test.** The first case of `test_a_home_repeats_a_withdrawal_only_to_a_ledger_from_before_it`, which had pinned the old behaviour.
- **Cost.** Such a site is listed as withdrawn, with no rows.
