# `predict` worked out a derived modifier from a value that no patient had

Found by a model tester of the clients and connectors, with `predict_derived_source_unchecked`. It is also in 0.3.0.

- **How it showed.** Under `smoking = 'current'`, a profile with `yes` got the non-smoker's 0.02 (-0.06 to 0.11) for 1. Under `mi_on IS NOT NULL`,
  a date written `None` counted as an infarct, and got 1.02 for 0. A subgroup that tests for a blank had the same fault.
- **Cause.** Only the derived flag was judged, and that is always 0 or 1. The request said nothing of its sources.
- **Fix.** The request describes them, from the standing profiles, as `source_columns`. `unseen.py: _sources` gives no effect for another level, a
  word among numbers or dates, or a number far out. A value that the study's own tests name always passes, and so does any date. In a column with too many
  levels to name, only words for a blank are caught. A source is not judged if the profile gives the derived column itself.
- **A wrong first try.** We held a source to a modifier's range. Of 10,000 sound profiles, after a study of two sites of 400 rows, that denied 481 with a
  skewed lab and 143 with a count, whose flag was in no doubt. Those may now lie eight times beyond the known range, which denies 6 and 0.
- **Tests.** `test_a_derived_modifier_needs_a_source_that_patients_had` and the two after it, in `tests/client/test_profiles.py`.
- **Cost.** A bundle names those columns' common levels and range. A true level that is too rare for any site to name gets no effect, as it does in a plain
  modifier: with 20 levels, 846 of 10,000 sound profiles at two sites of 400 rows, and 22 at two of 5,000. Such a profile can give the derived column.
  Bundles of 0.3.0 describe no sources, so they predict as they did.
