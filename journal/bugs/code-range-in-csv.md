# A range of codes was compared as numbers

Found by a model tester of the connectors. Script: `code_range_in_csv`.

- **How it showed.** `dx BETWEEN '390' AND '459'` left out 4280, and gave -0.007 on 8,514 rows for -0.075.
- **Cause.** A CSV column of digits is numbers, and quoted numerals were cast to suit it. The check of order ran only on
  text.
- **Fix.** `vetting/lost_text.py` refuses where the two orders differ for enough patients.
- **Test.** `tests/cohort/vetting/test_meant_conditions.py`
- **Cost.** `age >= '18'` on numbers is refused at a site with children or centenarians. The remedy is to drop the
  quotes.
- **What failed.** Refusing every quoted bound on numbers needs no rows, but would refuse codes of one width, for which
  both orders agree.
