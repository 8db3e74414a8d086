# Rows that repeat a patient under an identifier of unknown name count as different patients

A known issue, found by the project's own tests of identifiers. **It is narrowed, and still open.**

- **How it showed.** 300 rows of 100 people counted as 300 patients under `hashed_mrn`, `Patientennummer` or `id_paciente`. Intervals are then too narrow, and the limits on small groups count rows.
- **Cause.** The identifier is known by its name, or from `[columns]`.
- **Fix, in part.** A usual name with a word such as `hashed` or `anon` at either end, and the usual names in several European languages, now count as `id` does: only with 50 values or more, which rows repeat.
- **No general fix is possible.** The open test's table is the same, cell for cell, as one that must count as 300 patients, whose column is `visit_id`. Only the name differs.
  We did not build a rule that takes any column within whose values other columns are constant. A postcode with its deprivation score passes that too, and would be lost to every study.
- **Tests.** In `tests/site/tables/test_identifiers.py`: `test_a_masked_or_foreign_name_serves_where_rows_repeat_it`, and the open `test_rows_that_repeat_an_identifier_of_unknown_name_are_one_patients`.
- **Cost.** A category of 50 levels or more with such a name, as `patient_code` might be, must be renamed under `[columns]`.
