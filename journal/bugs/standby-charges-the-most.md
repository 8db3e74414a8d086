# A standby charged every earlier study at the most that it could have cost

**Found by** the list of known bugs: R7. After a takeover, the budget held a study that the first machine would have answered.

**Cause.** The network's list of answered studies had their questions, and not their costs.

**Fix.** A cost is a function of the Score request and the summary's open part, which the ledger keeps for good. So a coordinator works it out, with the site's own code, when a site asks for
the studies that its record lacks. Sending each cost with its summary would have added to every stored list of answers, and missed studies from before the change.

**Cost.** A takeover makes one more call for each eight such studies before it answers. A study of an earlier method is still charged at the most, and as if it had no decoys.

**What is left.** A small hospital that begins to seal is charged more for each study, because a sealed study does tell more (K11). We did not reproduce a hold from that.

**Tests.** `test_a_rebuilt_budget_charges_what_each_study_cost_whether_or_not_it_was_sealed`, on real nodes. The expected failure
`test_a_machine_that_has_taken_over_holds_no_study_that_the_other_would_have_answered` now passes, with the cost in the list that it gives the standby.
