# In a narrow table of admissions, age is taken for codes

**Found by** a tester (`repeat_stays_make_age_a_code`, R22). **It is open,** and is in 0.5.0 too. Two or three of ten sound hospitals were refused.

**Cause.** A patient's rows are ordered by a hash of their content, less the identifier, and checks read her first row. So all patients of one age and sex prefer the same treatment and outcome.

**Next.** Mix the patient's key into that order. That changes every snapshot with repeated rows, and has not been tried.

**Test.** `test_age_is_no_code_in_a_narrow_table_of_admissions`, an expected failure.
