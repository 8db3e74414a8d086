# Reports and heat maps that say something untrue (open)

**Found by** testers. No fix has been tried. Each has an expected failure in `tests/console/test_open_words.py`.

| Id | Script | How it shows | Cause |
|---|---|---|---|
| W111 | `heat_map_hides_a_harm_of_one_arm` | 300 events against none is an unmarked dash | `cell_of` gives an empty cell where there is no ratio |
| W112 | `heat_map_marks_sound_controls` | A drug that saves lives has 6 of 6 sound controls marked | A series' figures lack the controls' ratios, so the map reads their differences in risk |
| W113 | `hidden_numbers_change_within_a_series` | "Site 1" is another hospital in a later report | `Pseudonyms` ranks only the sites of the studies that have published |
| W114 | `hidden_report_names_a_subgroups_hospital` | A warning says "subgroup Mercy" | A short name in another spelling passes for an ordinary word, unless it is quoted |
| W115 | `methods_omit_the_limit_on_stays`, `methods_say_trimmed_patients_counted`, `series_hides_a_change_of_clock` | The methods, or a series' changes, omit a setting that changes the question | The headline, methods, protocol and list of changes each describe a study in their own code |
