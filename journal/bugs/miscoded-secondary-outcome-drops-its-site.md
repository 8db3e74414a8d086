# A miscoded secondary outcome took its hospital out of the whole study

**Found by** the list of known bugs: R15.

**How it showed.** One hospital had a secondary outcome the other way round. It was refused, though nothing was wrong with its main outcome, and so could fail the coverage rule.

**Cause.** Any outcome's column that was unlike the other sites' ended the site's vetting with a refusal.

**Fix.** If only secondary events read that column, the site treats it as absent, as it already could, and vets the rest. Its summary says why, so a warning names it and gives the dictionary's line. The blanks are cached under a name of their own, so no other study reads them.

**What is left.** A secondary amount in other units still refuses its site. Profile describes amounts, and its kept answers may not depend on what the other sites' tables look like. A miscoded negative control does too.

**Tests.** `tests/pooled/test_miscoded_outcomes.py`.
