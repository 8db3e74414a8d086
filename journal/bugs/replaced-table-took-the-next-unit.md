# A running study read a hospital's old table by the unit of its new one

**Found by** a tester, in the change that made [declarations travel with the table](../declarations-travel-with-the-table.md). No release had it. Outside script: `pinned_table_takes_the_new_unit`, with `WAY=live`.

**How it showed.** A hospital declared dollars, and loaded its table in dollars 8 s later, in the order that the manual then gave. A waiting study was pinned to its table in shekels. That was planned again and pooled them: mean costs of 55 for 33, and no guess listed.

**Cause.** A replaced table was read by the last registration that named it, which already had the next table's declarations.

**Fix.** A participant keeps each table and column that a plan has taken to be in other units. Once that table is replaced, the note stands.

The coordinators cannot tell this from a hospital that corrects a false unit and then refreshes, both during one study. That hospital now stays out of the study, as in 0.7.0. A correction alone still brings it in.
A study that closes between the two steps still believes the declaration. Nor is there a cautious reading of a blank whose meaning has changed. So the manual now says to change both with the site stopped, which was right all along.

**Test.** `test_a_unit_that_is_declared_ahead_of_its_table_does_not_hold_for_the_earlier_one`
