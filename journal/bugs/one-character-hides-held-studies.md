# One character in a title hid every held study

**Found by** a tester of [what `site held` prints](approved-is-not-what-was-shown.md), with `title_beyond_the_terminal_hides_studies.py`.

**How it showed.** Where the output's encoding was Latin-1, a title with an arrow ended `site held` with a traceback. No later study was printed, so none could be approved.

**The cause.** The terminal was given characters that it could not encode.

**The fix.** All text from studies and sites passes `terminal.text`, which now escapes those. So two conditions that differ in such a character still print differently.

**Test:** `test_nor_does_one_with_a_character_that_the_terminal_lacks`.
