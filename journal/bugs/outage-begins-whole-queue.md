# After an outage, the whole queue ran at once (H9)

**Found by** a tester, as `outage_begins_whole_queue`. With `running_studies = 2`, 14 studies were worked on together.

**Cause.** A waiting study gave its place up for good, and needed none to go on.

**Fix.** It needs a place again to open another round, or a second plan, but not to publish or fail. It keeps that place while the returning site works through its backlog. The case now has 2 at once.
[Keeping studies queued during the outage](../overload.md) had stalled others, so every study still begins.

The cost is that an analyst's new study queues behind that analyst's own backlog, and a study that has waited briefly may wait again for a place.

**Test.** `test_after_an_outage_the_backlog_keeps_to_its_places`.
