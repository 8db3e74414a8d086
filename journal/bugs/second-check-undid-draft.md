# A second check undid a corrected draft

A tester of this round found it (`second_check_undoes_a_corrected_draft`): an effect of -0.033 for -0.10, with no guess listed.

**Cause.** `site check` replaced the draft whatever it held.

**Fix.** A draft ends with a hash of itself, and is replaced only while that fits. Carrying its settings over would have brought back the lines that the hospital had deleted.

**Test.** `tests/site/test_draft.py`.
