# The coverage rule set matched rows against whole cohorts

Found by a model tester, in 0.7.0. Outside script: `matching_fails_the_coverage_rule`.

- **How it showed.** Sites with 95% of the patients were said to hold 66%, and the study failed. `trim` did the same.
- **Cause.** A Score summary states only the rows that are left, and that replaced the count from Profile.
- **Fix.** In such a round a site keeps its count from Profile. One that missed Profile counts at its matched rows, which can only understate the share. If the rule fails for that alone, the study is planned again. We did not add the whole count to Score's summary, which would be one more release to charge for, nor scale by the network's share of matches, which could overstate.
- **Test.** `tests/coordinator/scheduling/test_matched_coverage.py`
