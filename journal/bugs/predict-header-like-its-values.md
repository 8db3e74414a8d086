# `predict` refused a file whose columns are named after their values

Found by a model tester of the clients and connectors, as a lead.

- **How it showed.** A file headed `smoker,diabetic`, with rows such as `smoker,non-diabetic`, was said to have no header. The advice was to edit settings that `predict` does not have.
- **Cause.** Profiles are read as a hospital's table is, whose first row is doubted if it is like the others.
- **Fix.** A first row that has one of the columns that the study needs is the header. A hospital's table is judged as before.
- **Test.** `test_a_header_may_name_columns_after_their_values`, in `tests/client/test_profiles.py`.
- **Cost.** None.
