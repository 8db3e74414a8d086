# A small hospital's budget held a week of many analysts' studies

**Found by** the list of known bugs: R8. A replayed week had 66 of 241 OMOP studies and counts held, and 30 to 98 of 200 at flat sites with small arms.

**Cause.** The limit for all analysts charged each sealed sum as if the hospital were alone in its total. Ordinary cohorts leave one of a small hospital's patients alone by chance, but not one of the network's.

**Fix.** That limit counts the other hospitals' patients, unless the studies could have been aimed. [The decision](../budget-and-the-crowd.md) has the figures, the costs and what is left.

**Tests.** `tests/site/access/test_pooling.py`. `tests/end_to_end/test_lost_budget.py` shows that real sites record the crowd, and recover it.
