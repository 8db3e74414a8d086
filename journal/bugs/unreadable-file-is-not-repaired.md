# One file that read as EIO kept a coordinator out

**Found by** a model reviewer of the design and a model tester of the core, with `unreadable_file_is_not_repaired`. c1 said "catching up" for as long as it was watched, with no cause.

**The cause.** Only a missing file or a wrong hash counted as damage. A read error failed the whole batch, and the catch-up logged it at debug level.

**The fix.** A file that gives one of `disk.UNREADABLE` counts as absent, and a peer's copy is synced and put in its place. It is not deleted, and is tried again: the error may pass, and may have struck every disk. A catch-up that
keeps failing now gives its cause in `status`. It costs nothing.

**Test:** `test_an_unreadable_file_counts_as_absent_and_spoils_no_other`.
