# A variant reset the neighbours of the key that it changed

The case `variant_drops_stop`.

- **Found by.** The list of known bugs.
- **How it showed.** A variant that added `on_treatment.switch` lost the main study's `stop`: -0.079 for a truth of -0.161. Likewise `concepts.x.death = true` became death alone, and `sites.exclude` undid the main study's `only`.
- **Cause.** Sections were merged one level deep.
- **Fix.** `study/changes.py` merges along the study's types, at any depth. See [the decision](../one-definition-of-a-change.md).
- **Test.** `tests/study/test_changes.py`: `test_a_random_variant_is_the_study_written_out_and_says_just_what_differs`.
