# A part that mostly repeated its table passed for a backup (W73)

`overlapping_part_passes_for_backup` gave a risk of 0.116 for 0.159.

**Cause.** A stray file was a backup if three quarters of its records were in the table, whatever the rest held.

**Fix.** That rule is gone. At each [refresh](../refresh.md), a stray is judged only by what it would add to each concept. Records dated after 2099 now count too, or no stray would be seen at a hospital that shifts its dates.

**Tests.** `test_a_part_is_asked_about_however_much_of_the_table_it_repeats` and `test_a_part_is_asked_about_where_dates_were_shifted_past_2099`.
