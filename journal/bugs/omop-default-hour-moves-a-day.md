# Dates with one default hour were moved a day

A tester found it before any release had it (`omop_default_hour_moves_a_day`). Risks were 0.16 and 0.34 for 0.2 and 0.4.

**Cause.** Any fixed afternoon hour in UTC was taken for an eastern midnight.

**Fix.** It must follow a real zone's summer time, or else the hospital is asked.

**Test.** `test_one_hour_in_utc_moves_no_date_by_a_guess` in `tests/data/omop/test_every_form.py`.
