# A few blanks from a left join were taken as missing: partly fixed

**Found by** the list of known bugs (W52).

**How it showed.** Blanks in under a sixteenth of the cohort passed, even if they were a tenth of one arm and none of the other.

**Cause.** The limit bounds the error at a sixteenth of the effect only if both arms have the same share of blanks.

**Fix.** The site is also asked if the arms' shares differ beyond chance, and by enough to move its crude effect by a standard error. [The trials](../look-alike-tables.md#a-few-blanks) give the cost.

**Test.** `test_a_few_blanks_are_asked_about_where_their_meaning_moves_the_effect` in `tests/cohort/vetting/test_column_meanings.py`.

**Left.** Blanks that are even across the arms pass, so risks and their difference can be a fifteenth too large. `test_a_few_blanks_from_a_left_join_are_asked_about` is still expected to fail.
Each site judges by its own standard error, so small sites can each miss what moves their total.
