# A variant's label renamed every outcome

**Found by** a tester (`variant_label_renames_other_outcomes`).

**How it showed.** Bleeding was reported as "ischaemic stroke", with a risk ratio of 1.90.

**Cause.** A variant's labels were merged into its study of each outcome.

**Fix.** A label names what the variant redefines, or else what the main study has. It goes only to studies in which it would mean that.

**Test.** `test_a_variants_label_names_only_the_outcome_that_it_is_for`.
