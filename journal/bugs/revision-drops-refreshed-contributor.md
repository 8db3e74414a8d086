# A version that is planned again can lose a hospital of the one before

**Found by** a tester (`revision_drops_refreshed_contributor`, H24). **It is open, has no test, and 0.5.0 did not have it.** A hospital's next extract had renamed the outcome, so version 2 marked it `not_estimable`.

**Cause.** A new plan reads each site's present table, and waits only for silent sites.

**Next.** End the revision and keep the earlier version, or keep the tables. A stalled revision should also name whom it waits for.
