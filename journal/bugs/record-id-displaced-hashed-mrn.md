# `record_id` was taken for the patient beside `hashed_mrn`

It is W26 in the list of known bugs.

**Cause.** Uncertain names were ranked, whatever their values.

**Fix.** Among those, one that names a person and has fewer values comes first.

**Test.** `test_a_less_usual_name_does_not_displace_the_identifier`, no longer an expected failure, in `tests/site/tables/test_identifiers.py`.
