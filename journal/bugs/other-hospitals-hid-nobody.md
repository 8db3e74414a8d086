# A small hospital's budget held a week of many analysts' studies

**Found by** the list of known bugs: R8. A replayed week had 66 of 241 OMOP studies and counts held, and 30 to 98 of 200 at flat sites with small arms.

**Cause.** The limit for all analysts charged each sealed sum as if the hospital were alone in its total. Ordinary cohorts leave one of a small hospital's patients alone by chance, but not one of the network's.

**A fix that was undone.** That limit counted the other hospitals' patients, unless the studies could have been aimed. [The decision](../budget-and-the-crowd.md) has the figures. It [let aimed studies through](crowd-credited-to-lone-total.md), so this part of R8 is open.

**Tests.** The expected failure `test_ordinary_studies_are_not_held_where_few_are_treated`.
