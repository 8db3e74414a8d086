# What four fixes cost in width: partly open

Found by model testers of those fixes, too late for another attempt. We kept each fix, since it mends a wrong answer or a leak, and the new intervals cover.

- **A site that may be mirrored** widened subgroups. [Fixed since](mirror-widens-subgroups.md).
- **The same allowance leaves the arms out.** [Fixed since](reversed-site-in-the-arms.md).
- **Formulas with a quotient.** [Fixed since](ordinary-quotient-far-wider.md).
- **Empty arms** (`rare_treatment_false_empty_arm`). With a 5% treatment, 3 of 12 draws said that an arm lacks some kind of patient, and were 1.3 to 2.1 times as wide. Before one patient was kept from deciding that, none did.
- **The line for a skewed tail** (`skewed_labs_wide`). With six log-normal labs and 14,500 rows, 4 of 31 draws were 1.8 to 2.2 times as wide as before. All covered.
