# With a standby that had missed a rejoining, every outage counted as a withdrawal

Found by a model tester of the last fixes to the core. Script: `withdrawn_standby_drops_site`.

- **How it showed.** When the main machine stopped for ten seconds, a pending study failed for good, and a new one published without listing the site.
- **Cause.** The fix for [a stalled study](withdrawn-disk-stalls-studies.md) took the standby's repeated withdrawal as the site's word once the site was offline.
- **Fix.** That fix is undone.
- **Test.** `test_an_outage_is_no_withdrawal_though_a_standby_missed_the_rejoining`.
- **Cost.** That stall is back.
