# A proxy read the outcome, and a `next` set in a cohort read nothing

Found by a model tester of combined options. Scripts: `proxy_set_reads_the_outcome`, `next_set_in_a_cohort_is_ignored`.

- **How it showed.** +0.04 for -0.30. And `cohort = "NOT readmission"` left nobody out.
- **Cause.** Lowering renamed an outcome's set to `prior_NAME` everywhere but in a design's own section. A `next` set has no earlier records, and nothing checked conditions for it.
- **Fix.** A design's section renames its columns too, and the set is left out of the history under either name. A `next` set's flag is refused, with the name to write instead.
- **Test.** `test_a_proxy_that_names_a_measured_set_is_its_earlier_records`, `test_a_rule_that_reads_a_later_day_is_refused`
