# A rare `stage iv` was questioned as a slip for `stage i`

**Found by** the list of known bugs (R4).

**How it showed.** A list was refused if a value that was too rare to register was like a level that it lacked.

**Cause.** 0.5.0 judged by the share of letters in common alone.

**Fix.** A value is no slip for a level that it matches to the letter, but for marks of one series (digits, Roman numerals, types, signs) or two words that change sides around `to` or the like.
0.4.0 let any other number through, and so `stage 3` for `stage iii`. That is still asked about, as is a band with other bounds.

**Test.** `tests/study/test_spelling.py`.

**Cost.** One who types `stage ii` for `stage iii` is not told, though nobody has stage ii.
