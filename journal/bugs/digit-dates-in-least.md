# Dates held as 20240131 passed inside LEAST, and their refusal gave no cause

Found by a model tester of the connectors and clients, in the fix for [dates-as-digits](dates-as-digits.md). Script: `digit_dates_in_least`.

- **How it showed.** The manual's own `LEAST(died_on, last_seen) - admitted` gave -0.042 (-0.047 to -0.037) for -0.126. A plain difference was refused, but "for a reason that it may not release".
- **Cause.** The check passed any sum with an operation in it, so as to allow a date to be taken apart. Its sentence had the example 20240131, and the gate withholds a sentence with a number that
  is not in the question. The test ran in one process, which has no gate.
- **Fix.** The check looks through `LEAST`, `GREATEST`, `COALESCE` and derived columns. That also stops it refusing a date that is taken apart through a derived column. The sentence says YYYYMMDD. A scan of the
  literal text of the sites' other refusals found no such number.
- **Test.** `test_dates_held_as_digits_are_not_subtracted`
- **Cost.** None.
