# A modifier of postcodes removed every curve, with a false cause

Found by a model tester of the clients and connectors. Script: `numbered_modifier_kills_predict`.

- **How it showed.** With `zip3` as a modifier at hospitals whose areas overlap, there were no curves, and `predict` said that no site was large enough. The same areas with a letter in front worked, as 0.3.0 does.
- **Cause.** [A site whose numbered levels are odd](modifier-on-another-scale.md) is left out of the curves, since its 1 may be another's 0. Any digits counted, and every site had odd ones.
- **Fix.** Levels count as numbered only if the lowest is 0 or 1. If too few sites are left, `predict` names the column.
- **Test.** `test_areas_in_digits_that_differ_by_hospital_leave_the_other_curves`, whose first two cases failed without it, and the test after it.
- **Cost.** A shift in codes that start at 2 or higher was only warned of, [until that was mended](classes-from-two-shift-a-profile.md).
- **Still open:** the third case, wards numbered from 1 of which each hospital has its own.
