# Noise was reported as blank treatments at a small site

**Found by** a tester, at ten hospitals of 60 patients.

**How it showed.** Two results of 20 warned that the treatment was blank, though it never was.

**Cause.** A site's own count has noise of 5 patients, and 15 are a fifth of so small a cohort. That explains about 1 result in 75, and I saw none in 40 before the fix.

**Fix.** A site is named only if the network's total, which has its own noise, shows blanks too.

**Test.** `test_noise_in_a_sites_own_count_is_no_blank_treatment` in `tests/cohort/vetting/test_column_meanings.py`. It puts in the false count, since a draw that gives one is rare.
