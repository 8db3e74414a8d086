# A site of OMOP tables gave two false reasons for refusing

**Found by** a model tester.

| When | It said | The cause |
|---|---|---|
| A concept was barred during a study | It "no longer has the version of its table" | A cohort that the policy no longer allows counted as gone |
| It was sent a study of flat tables | Its "policy does not allow the column" | The rules for columns were applied before the kind of source was checked |

It now says that its policy has been narrowed, and that it holds OMOP tables.

**Tests:** `test_a_concept_that_is_barred_during_a_study_ends_the_site_s_part` and `test_a_study_of_a_flat_table_is_told_what_the_site_holds`.
