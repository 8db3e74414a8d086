# Noise hid a left-joined flag, so an absent site's cohort was bounded far too low

Found by an old test, when another change redrew its noise.

- **How it showed.** A site whose flag was 1 or blank was bounded at 32 patients with `diabetes = 0`, where it had 2,123. That happened in 7 of 40 draws.
- **Cause.** A column was distrusted if one value had over 99% of those filled. A profile lowers and rounds the count of ones, which showed 11 zeros among 847.
- **Fix.** Up to three steps of the rounding also count as nobody. None of the 40 draws is now trusted.
- **Test.** `tests/coordinator/state/test_roster.py`
- **Cost.** A flag with blanks, and with about 30 zeros or fewer, no longer bounds a cohort.
