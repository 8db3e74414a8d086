# A waiting study read a hospital's new table in its old unit

Found by a model tester of the operator's tools, in 0.7.0. Outside script: `waiting_study_keeps_an_old_unit`.

- **How it showed.** Shekels were pooled with dollars: mean costs of 55 for 33, with no guess listed.
- **Cause.** Declarations were copied into the study at submission, and a site's table is fixed only by its first answer.
- **Fix.** They are read from the registration of each site's table, when Profile closes and before each version. See [declarations travel with the table](../declarations-travel-with-the-table.md).
- **Test.** `tests/coordinator/scheduling/test_declarations.py`
- **Cost.** One more plan, if a site that has missed Profile comes with other declarations.
