# A backup from an abandoned history forgot a withdrawal

Found by the project's developers, in 2 of 4 random walks of withdrawals, standbys, old disks and restores. Script: `later_backup_forgets_withdrawal`.

- **How it showed.** Monday's backup was restored, and a hospital rejoined, withdrew and stopped. Then Tuesday's was restored, which has an earlier rejoining. The hospital's standby answered a study.
- **Cause.** [The home](removal-lost-by-second-restore.md) took any rejoining that it did not know for a later one.
- **Fix.** It writes the withdrawal again unless a record has its stamp, as the withdrawal itself or as one that a rejoining ended. That is what the node would do if it were running.
- **Test.** The cases with `LEFT` of `test_a_removal_outlasts_restoring_a_later_backup_instead`. Those two walks now have no leak.
- **Cost.** None. A withdrawal that 0.3.0 made has no stamp, and goes by the old rule.
