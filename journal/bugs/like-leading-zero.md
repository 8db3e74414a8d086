# LIKE needed zeros that a site's numbers had lost

Found by a model tester of the study language and clients. Script: `like_leading_zero`.

- **How it showed.** `diagnosis LIKE '038%'` found no event at a site that held 38.9, and gave -0.067 for -0.1.
- **Cause.** Patterns with zeros at the end were refused on numbers, but not those with zeros at the start. `LIKE '41%'`
  also took in 41.1, which had been 041.1.
- **Fix.** Numbers refuse a pattern with a leading zero. `vetting/lost_text.py` also restores the zeros of numbers, and
  of text that is spelt as numbers, and refuses if enough patients' answers change.
- **Test.** `tests/cohort/vetting/test_meant_conditions.py`
- **Cost.** A site whose postcodes happen to have no leading zero must list them under `text` to answer `LIKE '021%'`.
  Each such test costs a pass over its column.
- **What failed.** Padding every code to one width would refuse sound codes with no point, such as 436 and 42731. So one
  of those that matches as it stands is believed.
