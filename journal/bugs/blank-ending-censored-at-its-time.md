# Endings that were blank at random were censored at the very time of the ending

Found by a model tester of the fixes to reading. Script: `blank_disposition_censored`.

- **How it showed.** Finished stays, with 20% of dispositions blank at random: a control risk of 0.204 (0.199 to 0.209) for 0.241. 0.3.0 is right.
- **Cause.** [Our fix](blank-event-censored-at-zero.md) refused blanks only where the column also records censoring. Here every known ending is the event or the competing one, just as for a cause of death that is blank for the living. The two need opposite treatment.
- **Fix.** The refusal no longer has that exception. So the first find's own study is now refused too, with the remedy, and not answered.
- **Test.** `test_a_code_that_may_be_blank_for_the_censored_or_at_random_is_ambiguous`.
- **Cost.** None.
