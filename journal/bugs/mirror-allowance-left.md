# What four fixes cost in width, and one misses: still open

Found by model testers of those fixes, too late for another attempt. We kept each fix, since it mends a wrong answer or a leak, and the new intervals cover.

- **A site that may be mirrored** (`mirror_widens_subgroups`). With an overall effect near 0, a sound look-alike site makes subgroups 3 to 4 times as wide and contrasts 4 to 5, with a false warning. Only its overall effect can clear it.
- **The same allowance leaves the arms out** (`reversed_outcome_arms_miss`). A reversed site is named and the difference covers, but a risk was 0.40 (0.35 to 0.44) for 0.31. `test_the_arms_risks_allow_for_a_reversed_site` is an expected failure.
- **Formulas with a quotient.** [Fixed since](ordinary-quotient-far-wider.md).
- **Empty arms** (`rare_treatment_false_empty_arm`). With a 5% treatment, 3 of 12 draws said that an arm lacks some kind of patient, and were 1.3 to 2.1 times as wide. Before one patient was kept from deciding that, none did.
- **The line for a skewed tail** (`skewed_labs_wide`). With six log-normal labs and 14,500 rows, 4 of 31 draws were 1.8 to 2.2 times as wide as before. All covered.
