# In a narrow table of admissions, age was taken for codes

**Found by** a tester (`repeat_stays_make_age_a_code`, R22). It is in 0.5.0 too. Two or three of ten sound hospitals were refused.

**Cause.** A patient's rows were ordered by a hash of their content, less the identifier, and checks read her first row. So all patients of one age and sex preferred the same treatment and outcome.
The census and the sites' traits read first rows too, and had the same bias.

**Fix.** The patient's key is mixed into that order, so her first row is a uniform draw. That gives every table with repeated rows a new version, and so new noise.

**Test.** `test_age_is_no_code_in_a_narrow_table_of_admissions`. `test_an_earlier_releases_snapshot_opens_but_no_study_begins_on_it` pinned the old order. It now compares every value after sorting each patient's rows.
