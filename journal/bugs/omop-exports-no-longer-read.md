# The shared reader refused exports that 0.5.0 read

A tester found it before any release had it (`omop_exports_no_longer_read`). A days' supply of 7.5, Db2's timestamps or bars in a source value stopped the site.

**Cause.** The supply was read as an id, a date's whole text had to be of a known form, and rows chose the separator.

**Fix.** The supply is a number, a date may have any time after it, and known names choose the separator. Ids may end in a point, and rows in a separator.

**Test.** `test_databases_exports_are_read` in `tests/data/omop/test_every_form.py`.
