# An outcome that was the same for everyone at a site passed, unless it was a flag of zeros

**Found by** a model tester of the connectors and clients (`constant_outcome_passes.py`), in four forms: 9999-12-31 for the living under `died_on IS NOT NULL`, a flag of ones, a stay of 0, and a troponin of 0 under `troponin > 0.04`. At one site of four it gave -0.073 for a truth of -0.10, with no warning. 0.3.0 did the same.

**The cause.** Only a stored column of zeros, or of one word, was judged. The outcome as the study evaluates it never was.

**The fix.** A site counts the patients whose evaluated outcome differs from the commonest, by the rule for decisions. If too few differ among over 220, it is refused on either of two signs, which the `Varied` convention carries. Most patients at most sites have the other answer. Or a number that the outcome reads has one value too, which at most sites it is far from having. All four forms are now refused by name.

**Not used:** the rule for zeros, of 50 events expected at the lowest rate elsewhere. An analyst can aim an evaluated outcome at one patient, so none must look like a few. That rule would then refuse a maternity hospital with four deaths.

**A failed try.** The dates passed in process, though not on a network: `local.inprocess` tallied the outcome's columns only for survival. It now does for any condition.

**Still open.** A filler that gives everyone the usual answer passes, unless it is [a stored flag](outcome-flag-of-ones.md). Only the last few patients tell it from a hospital with a few deaths, and no new refusal may turn on them. The older check on a flag of zeros does turn on them, as a fact about a whole column. For the same reason, zeros pass in an outcome of many values that is mostly 0 elsewhere. So does a continuous outcome that a formula makes constant from columns that vary.

**Tests:** `test_constant_outcomes.py`.
