# A standby holds studies that the other machine would answer: still open

A lead from a model tester of the operator's tools, which we confirmed on real processes.

- **How it showed.** At 30,000 rows, one analyst ran 24 studies of two cohorts that differ in one patient. The standby then took over and held the next two. With no change of machine, all 30 published. Four other workloads, of 18 to 42 studies at 1,000 to 30,000 rows, were not held.
- **Cause.** A study that another machine answered is charged at the most that it could have cost. Such studies cost 0.1 to 0.3 of that.
- **Why it stays.** Only the machine that answered knows the cost. It would have to seal that into each answer, since a coordinator's word must not relax a budget. No fix was tried. The error is a wait for approval, and never a release.
- **Test.** `test_a_standby_holds_no_study_that_the_other_machine_would_answer`, expected to fail.
