# An admission's `chart_no` was taken for the patient, beside `pid`

Found by a model tester of the fixes to privacy and reading. Script: `chart_number_displaces_identifier`.

- **How it showed.** The standard error was 0.0063 for 0.0125, and the rule of 11 counted admissions.
- **Cause.** [The new names](identifier-of-unknown-name.md) shared a rank with the old ones, and ties go by the alphabet.
- **Fix.** They rank below, so a table that had an identifier keeps it.
- **Test.** `test_a_less_usual_name_does_not_displace_the_identifier`.
- **Cost.** None.
