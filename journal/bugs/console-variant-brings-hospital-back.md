# Leaving out a hospital in the form brought another back

**Found by** a tester, as `console_variant_brings_hospital_back`. 0.5.0 has it too.

**The cause.** In a file, a variant's list replaces the main study's. The form wrote a variant's ticks as that list, though it showed none of the main study's.

**The fix.** The ticks add to the main study's. A file's list that does bring a hospital back stays among the variant's other keys, like any value that its field would not give back.

**Tests:** `test_a_hospital_that_a_variant_leaves_out_in_the_form_brings_no_other_back`.
