# 'stageIII' passed in a list, and a rare 'ER-/PR+' was refused

Found by a model tester of the last fixes. Script: `numeral_slip_published`.

- **How it showed.** The first was published on half of its cohort. The second (`rare_anagram_refused`) was taken for a jumble of 'ER+/PR-'.
- **Cause.** The two fixes just before: a Roman numeral needed a space before it, and signs counted as letters.
- **Fix.** Words that differ only by spaces are a slip, and only letters can be jumbled.
- **Test.** `test_a_lost_space_is_a_slip_and_other_signs_are_not`
- **Cost.** None.
