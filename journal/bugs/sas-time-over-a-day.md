# A SAS wait of 30 hours was read as 06:00

Found by a model tester of the connectors. Script: `sas_time_over_a_day`.

- **How it showed.** `door_to_dose <= '06:00'` gave -0.076 for -0.1.
- **Cause.** pyreadstat keeps only the time of day.
- **Fix.** As in [stata-date-formats](stata-date-formats.md). A time outside 0 to 24 hours sets its column aside as a
  length of time. Values beyond a year are datetimes that are shown as times.
- **Test.** `tests/data/sources/test_display_formats.py`
- **Cost.** Such a column must be saved as a number.
