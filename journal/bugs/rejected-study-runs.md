# A rejected study ran once the hold was lifted

**Found by** a model tester of the release guards, with `rejected_study_runs`. Five summaries were sent.

**The cause.** The decision was read only while the policy held the study. **The fix.** A rejection is looked for before any work, at the gate, and while a summary is being sent.

**Test:** `test_a_rejection_outlasts_the_hold`.
