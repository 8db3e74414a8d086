# An upgrade from 0.4.0 was taken for a restore

**Found by** a tester: `upgrade_repeats_old_restore`. A network that had once been restored served nobody until the operator and every hospital had confirmed. [Witnessed restores](../witnessed-restores.md) had caused it.

**The cause.** An era with no `restored/ERA` record passed for new, and 0.4.0 wrote none.

**The fix.** An era that has its notice has served, and is settled. So that this holds, no notice is now written before that record, even by a coordinator that ran on while the others were restored.

**Tests:** `test_a_restore_that_release_040_had_served_is_not_repeated` and `test_an_era_gets_no_notice_until_its_restore_has_raised_its_doubts`.
