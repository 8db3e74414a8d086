# `--hide-names` hides a label that holds a name by chance

P33, which is still open.

- **Found by.** The list of known bugs.
- **How it shows.** `lowest_risk` is hidden in a network with a hospital called `west`.
- **Cause.** A name is [sought inside a label's words](name-inside-a-label.md), and letters alone do not tell `lowest` from `nonwest`.
- **What was looked at.** Sparing the words of an English dictionary. One word list has 79 longer words that hold `west`. Its five commonest are `western`, `newest`, `lowest`, `northwest` and `southwest`, and three of those could point at the hospital.
  Sparing only words that do not start with the name still shows two of them. A hidden label can be renamed and a shown name cannot be taken back, so the rule stays.
- **Test.** The expected failure `test_a_sound_label_that_holds_a_hospitals_name_is_shown`.
