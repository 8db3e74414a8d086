# A quoted date became a blank beside a column with no values

Found by a model tester of the study language and clients. Script: `coalesce_date_all_blank`.

- **How it showed.** `COALESCE(hospice_on, '2099-12-31') > admitted` kept 23,572 rows of 59,654, and gave -0.020 for
  -0.067.
- **Cause.** Quoted text took its kind from its neighbours, and a wholly blank column has none.
- **Fix.** In COALESCE, LEAST and GREATEST, the text's own form then says whether it is a date or a time.
- **Test.** `tests/study/test_derived.py`
- **Cost.** None.
