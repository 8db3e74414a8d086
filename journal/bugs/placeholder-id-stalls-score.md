# A placeholder identifier made Score take quadratic time

Found by a model tester of the sites. Script: `placeholder_id_stalls_score`.

**How it showed.** With `patient_id` 0 in a quarter of 4M rows, Score was pending after 120 s, against 2 s. Smaller tables published, with all those rows as one patient.

**Cause.** The end of a patient's rows was sought one row at a time, from every cut, with no checkpoint.

**Fix.** The search takes growing strides. A table is refused, naming the column, if one value has over 10,000 rows and fewer than ten others have a tenth as many.

**Test.** `test_a_placeholder_identifier_is_refused_but_not_long_records`. **Cost.** One more sort of the identifiers when a table is read.
