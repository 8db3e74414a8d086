# A variant with `sites = {}` was a copy of the main study

**Found by** a tester, as `empty_table_variant_repeats_main`. It came with the rule that a change touches only the keys that it names.

**The cause.** An empty table names no key. It cannot mean removal either, since `on_treatment = {}` turns that on with its defaults.

**The fix.** Over a section that has settings, it is refused, with the line that takes the section away.
We do not refuse every variant that equals the main study: a list of horizons that includes the main one is sound, and ran in 0.5.0.

**Tests:** `test_an_empty_section_is_not_run_as_a_copy_of_the_main_study`.
