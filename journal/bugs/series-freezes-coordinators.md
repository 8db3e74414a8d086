# One analyst's large series froze every coordinator

Found by a model tester of the clients. Script: `series_freezes_coordinators`.

**How it showed.** 75 studies with 50 code lists, 60 kB in all, made another analyst's `show` fail after 10.4 s. The submitter got "no majority".

**Cause.** The series was parsed on the event loop, and each check worked out every study's formulas again. The client then tried the other coordinators, and froze them too.

**Fix.** Parsing, checking columns, planning the first round and bounding cohorts go through `Compute.aside`: four threads, of which an analyst has at most one.
The last 32 questions' formulas are remembered. We chose threads over workers so that a coordinator with no workers can still take studies.

**Result.** 0 of 54 reads failed, and the slowest command took 1.1 s, on a busy machine. The submission took 38 s.

**Test.** `test_one_analysts_long_work_holds_neither_the_loop_nor_another_analyst`.

**Cost.** A trip to a thread for each check. A busy thread still shares the GIL with the loop, and four analysts with huge studies make a fifth wait its turn.

**The outside check** ran for 184 s with one coordinator of three unable to start workers for about the first minute, by an injected error, while a further analyst sent studies with 13,000 comparisons.
Eleven pauses and kills of child processes followed. All 37 checks passed. Beside that analyst the longest read took 0.47 s, and the longest write 1.65 s.
In an earlier run, others' tasks at a site took up to 10 s beside such studies, against about 1 s. That run never reached its verdict, since the check waits for every coordinator to be healthy.
