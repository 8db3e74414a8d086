# A part named `_new`, or a zipped one, was passed over

**Found by** a tester (`omop_part_named_new_is_skipped`). It is in 0.5.0 too. The result was -0.045 for -0.1.

**Cause.** Any name with a word such as new or old in it was taken for a copy's, and any file that could not be read for none of the table's.

**Fix.** A file is passed over only if all that its name adds is a mark of an old copy. A numbered archive with no unpacked twin is asked about.

**Test.** `test_no_part_is_passed_over_for_its_name_or_packing`.
