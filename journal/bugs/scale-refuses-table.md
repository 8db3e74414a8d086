# One cell under a `scale` refused the whole table

Found by a model tester of the connectors. Script: `scale_refuses_table`.

- **How it showed.** `<20` in an unused column stopped the site.
- **Cause.** That fault raised an error, where others set the column aside.
- **Fix.** It sets the column aside. So do two columns of one name, and numbers that a few words such as "not done"
  outnumber, which had become categories.
- **Test.** `tests/data/sources/test_unused_columns.py`
- **Cost.** Over 20 numeric codes beside one common word must now be listed under `text`.
