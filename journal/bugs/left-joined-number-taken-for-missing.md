# A number that a left join leaves blank made most outcomes missing

Left open by [the fix for text codes](left-joined-code-taken-for-missing.md). Partly fixed.

- **How it showed.** `days_to_readmit <= 90`, blank for those never readmitted, gave the risk among the readmitted as everyone's.
- **Cause.** The check for such blanks took only dates and text.
- **Fix.** A number that is named as a time, such as `days_to_readmit` or `readmit_days`, or is matched with codes over 100, counts as a text code. At first a wait counted as a date, which [refused sound studies](measured-time-refused.md).
- **Test.** `test_a_wait_or_a_numbered_code_that_is_blank_for_many_is_ambiguous`: four that are refused, which failed before, and five sound ones.
- **Cost.** Such a column that is truly missing for so many is refused until the cohort says so.
- **Open.** A number of any other name, and a continuous outcome. `back_after <= 90` has the very table of `viral_load < 200` measured in a few, which is sound and which the model of missing outcomes is for.
  No rule on the values can refuse one and keep the other. Its test is still expected to fail.
