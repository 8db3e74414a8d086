# A code for unknown let a site's women be taken for men

Found by a model tester of the last fixes to the estimates. Script: `shifted_code_with_unknown_passes`.

- **How it showed.** Sex was 1 and 2, but 0, 1 and a few 9s at one site. The cohort `sex = 1` gave -0.14 to -0.17 for -0.2, with no warning. 0.3.0 refuses that site.
- **Cause.** [Our fix for counts](counts-refused-as-other-codes.md) asked that a shift explain every common code, and 9 is not explained.
- **Fix.** Beside two codes, it need not explain one that is far above them.
- **Test.** `test_a_code_for_unknown_does_not_hide_a_shift`, whose first case failed without it.
- **Cost.** None.
- **What failed.** Ignoring such codes among several grades too. An existing test holds that these are no sure shift, so we left them.
