# A removed coordinator's clock stayed in the network's calendar

Found by a model tester of the core, by reading.

- **How it showed.** In a test, a coordinator left alone by a shrink kept the date of its removed peer, whose clock was slow, and called its own wrong.
- **Cause.** Reports were never dropped.
- **Fix.** Each new report drops those of coordinators that are no longer in the network.
- **Test.** `test_a_removed_coordinators_clock_no_longer_counts`
- **Cost.** None.
