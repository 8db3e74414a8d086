# Disks from before a restore go unnoticed once the era's signer has gone (open)

**Found by** a model tester of the fixes to the ledger, in `era_notice_outlives_signer`. After a new authority, or a shrink of the coordinator that signed the era's notice, disks from before the last restore serve, and deny an acknowledged estimate.

**The cause.** [The notice](disks-from-before-a-restore.md) is signed once, and one from an old root or a removed signer is ignored.

**No fix was tried,** for lack of time. Signing it again is not enough: `Marks` tells eras of one name apart by their notices' bytes, so a second notice could stop a sound network. There is no test yet.
