# The console ran, or named, a study other than the one asked

**Found by** a tester in Chromium. Four faults, with three causes.

**Back ticked other boxes.** A draft had one address, which always gave its latest state, with the chosen items listed first. On Back the browser fetched that, and put the old ticks back by position.
Sorting the boxes would have mended this example only: a search, a new subgroup or a removed one also moves controls. Now each press of a button makes a revision with an address of its own, so a page's controls never change.
The key under which a study is queued still follows from the draft and its content, so Back and Submit do not queue it twice.

**A reload lost what was typed.** Chromium keeps no form state through a reload, so nothing without a script can mend that. The form has one of ten lines, allowed by its hash, which keeps the values in the history entry.
Reports and all other pages still have none. Back is tested with scripts off too.

**The report was headed with the old horizon or drug.** Only an untouched inherited title was checked, and only against the arms and the outcome. Now any title goes if it has a word or number that a defining key has just lost,
or speaks of a period when the horizon changes. A subgroup whose condition changes is questioned once. Asking about the title after every change was rejected by reasoning: it would stop each step of writing a new study.
A title that says it in other words, such as "the elderly", is not caught.

**The outcome could be its own negative control,** so the effect was counted as bias. The parser refuses that, and a control that lists one of the outcome's concept ids under another name.

**Tests:** `test_back_after_a_count_shows_and_runs_the_study_that_was_counted`, `test_reload_keeps_what_was_typed`, `test_a_title_goes_when_what_it_says_changes`, `test_a_typed_title_goes_with_the_drug_that_it_names`,
`test_a_subgroup_whose_condition_changes_is_questioned`, `test_the_outcome_cannot_be_its_own_control`.
