# Nested or exclusive flags made profiles 6 to 15 times as wide

Found by a model tester of the last fixes to estimates. Script: `nested_flags_profile_useless`.

- **How it showed.** With insulin only within diabetes, and 40,000 rows: (-0.52, 0.26), where it had been (-0.16, -0.10).
- **Cause.** [The allowance for unseen pairs](unseen-pairs-of-flags.md) took a cell that is empty by logic for one that sites had withheld.
- **Fix.** A cell counts as unseen only where unrelated flags would give a site under 55 patients in some cell. That draw is (-0.16, -0.10) again.
- **Test.** `test_a_flag_within_another_needs_no_allowance_for_their_product`.
- **Cost.** At smaller sites nested flags were as wide, until [a later fix](nested-flags-at-small-sites.md).
