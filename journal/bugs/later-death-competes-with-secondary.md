# A later death competed with an outcome that was no longer followed

**Found by** a tester (`later_death_competes_with_secondary`). Release 0.5.0 has it too. This entry has the partial fix of 0.6.0, which [`competing_time`](../competing-time.md) replaced.

**How it showed.** Bleeds were followed for less long than strokes and deaths. Their risks were 0.124 and 0.226, for 0.155 and 0.280.

**Cause.** `competing` ended every outcome's follow-up, whatever its time. So a death on day 900 counted on day 100, where the patient had left the clinic.

**Fix.** The main outcome's time never runs past the competing event. So another outcome whose time is shorter, by more than rounding, is censored. The risks are now 0.150 and 0.271. A patient who has the main event, then leaves, and then dies still looks like one who died on leaving.

**What is left.** The main outcome has the same fault if a secondary one is followed for longer. I did not try the same rule there. A secondary time that is simply the horizon for all who lack that outcome, the dead too, gives right figures today. Under that rule it would turn every death into a loss, and spoil the headline.

**Test.** `test_a_death_does_not_compete_with_a_secondary_outcome_that_was_no_longer_followed`, and the expected failure `test_a_death_does_not_compete_with_a_main_outcome_that_was_no_longer_followed`.
