# What the fixes to reading broke

Found by a model tester of those fixes, in half an hour. None was released.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `two_text_columns_point_zero` | `dose_in <> dose_out` gave -0.0003 for -0.1 | [".0" was dropped](text-codes-point-zero.md) from one column and not the other | Two columns are compared allowing for it |
| `point_zero_splits_sites` | Sites that spelt '5.0' alike were refused as coded differently | The same, at some sites only | The check on codes follows the rule that conditions do |
| `text_code_matches_other_code` | '04111' took in the other code 4111: -0.049 for -0.1 | Text that looks like numbers was taken to have lost its zeros | With no point the data cannot tell, so the site refuses by name |
| `predict_takes_other_code` | A profile with 4111 got the effect for 04111 | The same | It is a level that the study never saw, unless all its codes have one width |
| `named_difference_misses_threshold` | `rise - 0.3 >= 0` gave -0.079 for -0.1 | [Unrounded](named-formula-moves-threshold.md), 1.2 - 0.9 is a little under 0.3 | Sums keep twelve digits of the larger operand, which also mends the unnamed form in 0.3.0 |
| `stata_months_become_days` | `ended - began >= 12` gave -0.047 for -0.1 | Stata's months had become dates | That is undone: they are counts, as in Stata |
| `stray_quotes_among_na` | A stray quote took in 16,000 rows | Two rows with NA in unlike places did not look like rows | Words for a blank count as blanks there |
| `hive_month_becomes_text` | `year * 100 + month` was refused | [Leading zeros make a key text](hive-leading-zero.md) | The parts of a date stay numbers |
| `decimal_codes_setting_refused` | The key "2.50" no longer matched a decimal column | The cell lost its zero, and the key did not | One function trims both |
| `postgres_password_with_query_mark` | The login failed | The timeouts were put after the password's "?" | They go after the host |

**What failed.** For the first two I tried dropping ".0" only from a column that has a blank, which is when pandas writes it. A CSV file of floats with no blank then got another digest than the same table in Parquet.

**Not fixed.** `series_retry_after_upgrade`: a series with a variant that sets `outcome` has other studies than it had in 0.3.0, so its old key is refused, with the id of the series that it names.

**Tests.** The last in each of `test_meant_conditions.py`, `test_derived.py`, `test_formats.py`, `test_folders.py` and `test_postgres.py`, and the Stata row of `test_display_formats.py`.
