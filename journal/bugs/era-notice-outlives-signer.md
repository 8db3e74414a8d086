# Disks from before a restore went unnoticed once the era's signer had gone

**Found by** a model tester of the fixes to the ledger, in `era_notice_outlives_signer`. After a new authority, or a shrink of the coordinator that signed the era's notice, disks from before the last restore served, and denied an acknowledged estimate.

**The cause.** [The notice](disks-from-before-a-restore.md) was signed once, and one from an old root or a removed signer is ignored.

**The fix** (`cluster/eras.py`) has two parts, for two kinds of old disk.

| What went back | What tells it |
|---|---|
| The data folders | The home notes each notice that it has served, and needs no signature for one of those. So even a member that has not called since the key went is believed |
| Whole homes, which are then enrolled under the new authority | Each coordinator signs the notice again with its present key. The copy names the ledger's notice by its fingerprint, so two copies are never taken for two eras |

The home's note includes the ledger's name. Without that, a network founded anew in the same homes, under a new authority, would be stopped by its members' old marks.

**The cost.** One signature at each start, and about 25 bytes more in a mark.

**What remains.** If the homes are old or new, a member's mark counts only if a key that they trust has signed it. Believing any other would let a removed key stop the network.

**Tests,** on real processes: `test_a_disk_from_before_a_restore_is_noticed_under_a_new_authority` and `test_a_disk_from_before_a_restore_is_noticed_once_the_restored_coordinator_has_left`. Three of their four cases failed before; the fourth is the sound one. Also `test_a_notice_outlasts_its_signer`.
