# Excluding a hospital added others

**Found by** a tester (`variant_exclude_widens_sites`).

**Cause.** If a variant excluded none of the main study's `sites.only`, its `exclude` replaced that list.

**Fix.** It keeps whatever is left of the list.

**Test.** A case of the test of `sites` in `tests/study/test_changes.py`.
