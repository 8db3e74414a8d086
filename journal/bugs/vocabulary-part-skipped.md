# A refresh skipped a part of the vocabulary

A tester of 0.7.0 found it (`cut_concept_relationship_passes_refresh`, `second_file_of_vocabulary_is_not_read`). Risks were a third and a half too low.

**Cause.** An unreadable `concept_relationship` was taken for absent, and other files were compared only with tables of patients.

**Fix.** It is a fault like that of any table. A file that is named for a table of the vocabulary is asked about if its first 65,536 rows have one that the table lacks. Refusing by name alone would have stopped copies, and the `CONCEPT_CPT4.csv` of every download from Athena. A column of source concepts that could not be read lost mappings in the same way, and is now a fault where records have no other concept.

**Test.** `test_a_part_of_the_vocabulary_is_asked_about_and_a_copy_is_not`, `test_mappings_that_cannot_be_read_are_not_taken_for_absent`. Two cases of `test_another_table_is_no_part_of_an_absent_one` pinned the fault, and now expect the file to be named.
