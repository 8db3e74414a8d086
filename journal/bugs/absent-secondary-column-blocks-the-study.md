# A study waited for the only hospital that recorded a secondary outcome

Found by a model tester, in 0.7.0. Outside script: `absent_secondary_column_blocks_the_study`.

- **How it showed.** It stayed pending, and said that too few patients differed in that outcome.
- **Cause.** Secondary outcomes took their bounds only from the sites that had answered Profile.
- **Fix.** They fall back on the registered profiles, as the main outcome does. An outcome that is derived, or of OMOP tables, has no such profile, and still needs `secondary_bounds`.
- **Test.** `tests/planning/test_bounds.py`
