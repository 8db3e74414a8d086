# A backup of a coordinator that lagged lacked published estimates

**Found by** a tester, as a lead: a backup succeeded while its coordinator's health was 503, and had a gap in a study's stages. The test below repeats it with a whole study missing.

**The cause.** The command copied whatever the disk held. A replica also takes new writes before it has fetched those that it missed, which leaves gaps.

**The fix.** The command first asks any serving coordinator for a [mark](../marks-of-whole-histories.md), and keeps only a copy that has it. Refusing whenever health is 503 would forbid a backup just after most disks were lost, when it is most needed.

**What remains.** If no coordinator serves or can be reached, or this one was stopped, the folder is copied unchecked, and the command says so. Marks do not cover pending stages, so a copy may lack one of those.

**Test:** `test_a_coordinator_that_lags_gives_no_backup_until_it_has_caught_up`.
