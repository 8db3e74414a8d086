# A site whose outcomes joined no person was pooled

A tester of 0.5.0 found it (`outcomes_of_nobody`). Risks fell by a third.

**Cause.** Floating-point ids were accepted, and the outcome's patients were counted without `person`.

**Fix.** Ids that have lost digits are refused on reading. Any other records of nobody are counted as a loss, unless whole people have been withheld.

**Test.** `test_a_loss_leaves_the_site_out_until_the_hospital_accepts_it` in `tests/data/omop/test_lost_records.py`. Also `test_no_value_becomes_a_blank_or_another_value`.
