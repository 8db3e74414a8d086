# Codes such as 428.1 were fitted as a measurement

Found by a model tester of the clients and connectors. Script: `decimal_codes_pass_as_measurement`.

- **How it showed.** With 2,000 codes, -0.063 for -0.1.
- **Cause.** The check for codes looked only at whole numbers.
- **Fix.** It takes up to two decimals. A column that fills 80% of its grid between the quartiles is a measurement.
- **A wrong first try.** The jumps had to exceed chance by a fixed 30%, which 8 patients a code barely reach: all three
  sites passed. At 20%, one site in three still passed in two of three draws. The floor now scales with the patients a value.
- **Test.** `tests/cohort/vetting/test_hidden_miscodings.py`
- **Cost.** A sort of 16,384 values for each covariate with few decimals.
