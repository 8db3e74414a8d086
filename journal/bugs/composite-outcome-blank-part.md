# A composite outcome had one part blank throughout a site

Found by a model tester of the study language and clients. Script: `composite_outcome_blank_part`.

- **How it showed.** `readmitted = 1 OR stroke = 1` gave -0.062 (-0.069 to -0.056) for -0.098.
- **Cause.** The outcome there was 1 or unknown. The check suspected only columns that were partly blank.
- **Fix.** As in [outcome-in-any-diagnosis](outcome-in-any-diagnosis.md).
- **Test.** `tests/cohort/vetting/test_meant_conditions.py`
- **Cost.** That site is refused, with `stroke` named.
