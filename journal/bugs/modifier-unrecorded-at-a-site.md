# A site that does not record a flag was counted as patients without it

Found by a model tester of the answers themselves, with `modifier_unrecorded_at_a_site`.

**How it showed.** Patients without diabetes had no effect, and were given -0.031 (-0.040 to -0.023), though `omissions` said that the site was left out.

**Cause.** The site was known to lack the column, but still coded its zeros as 0.

**Fix.** The encoding has a code for a blank whenever some site seems not to record a category, and that site uses it, as if it had no such column.
Seeds 1 and 2 give -0.002 and -0.000 (± 0.01), and seed 3 passes too.

**Test.** `test_a_site_that_does_not_record_a_flag_is_not_counted_as_without_it`, in `tests/combining/profiles/test_modifier_levels.py`.

**Cost.** A site at which truly nobody has the flag is left out of the level 0, as `omissions` already said.

**What failed.** The empty blank level was withheld at the other sites, which then hid their grids off the basis. `test_off_basis.py` caught that. A withheld
blank now shares the first level's cells.
