# `concept_relationship.csv` stopped a site that had no `concept` table

Found in 0.6.0 with the MIMIC-IV demo (`concept_relationship_stops_site`).

**Cause.** Its name begins with `concept`, and its header has the letters `concept_id`. That was the only column asked of a misplaced `concept` table, and nearly every OMOP table has it within some name.

**Fix.** The vocabulary's other standard tables are known by name. Any other file must also name `concept_name` and `domain_id`.

**Test.** `test_another_table_is_no_part_of_an_absent_one`.
