# A dry run published a site's counts after its withdrawal

Found by a model tester of the last fixes to the core. Script: `dry_run_uses_withdrawn_site`.

- **How it showed.** A dry run had its answers and waited for a worker. A site withdrew, and was then listed as included.
- **Cause.** Only an estimate read the register again before it was published.
- **Fix.** A dry run does too.
- **Test.** `test_a_site_that_withdraws_while_a_dry_run_is_counted_is_not_in_it`, which failed without it.
- **Cost.** One read of the ledger.
- **Limit.** A withdrawal does not fence dry runs as it does estimates, so one that is confirmed between that read and the write is missed. Another tester hit that in 4 of 5 removals, with one coordinator 0.3 s away (`dry_run_races_removal`). It is still open, and has no test.
