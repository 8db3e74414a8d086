# `predict` took a declared code for a blank at its word

**Found by** a tester (`predict_ignores_declared_missing`). The dictionary said that a lactate of 0 was missing. Such patients had an effect of -3, and a profile with 0 got +1.07.

**Cause.** Only sites applied the dictionary. `blank = "zero"` had the same fault, the other way round.

**Fix.** `dictionary/blanks.py` now serves a site's rows and a reader's profiles. Bundles of earlier methods predict as they did.

**Test.** `test_a_profile_is_read_by_the_studys_dictionary`.
