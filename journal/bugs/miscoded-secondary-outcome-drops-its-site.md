# A miscoded secondary outcome took its hospital out of the whole study

**Found by** the list of known bugs: R15.

**How it showed.** One hospital had a secondary outcome the other way round. It was refused, though nothing was wrong with its main outcome, and so could fail the coverage rule.

**Cause.** Any outcome's column that was unlike the other sites' ended the site's vetting with a refusal.

**Fix.** If only secondary outcomes or negative controls read that column, the site treats it as absent, as it already could, and vets the rest. Its summary says why, so a warning names it and gives the dictionary's line. The blanks are cached under a name of their own, so no other study reads them.

Amounts were left out at first, since Profile describes them, and its kept answers could not depend on the other sites' tables. The conventions of secondary amounts are now a part of Profile's core, so a kept answer is reused only while they stand. The blanked amount has no say in the outcome's bounds, and the result is that of a site which lacks the column.

A test required that other units in a negative control refuse the site, which was this very fault. It now requires that the site be left out of that control, and named with its column, late or not.

**What is left.** If the sites split evenly on such a column, the study still fails, and names it.

**Tests.** `tests/cohort/vetting/test_miscoded_outcomes.py`.

Further outcomes have since got shared models. A kept answer to those rounds depends on the same conventions, for events as for amounts.
