# An OMOP source's settings missed ids, and spoilt Athena's files

**Found by** a tester (`omop_settings_miss_ids_and_vocabulary`). It was in no release. The site stopped.

**Cause.** `missing` was kept from ids altogether, since 999 may be a patient. `encoding` was applied to vocabulary files that the hospital did not write.

**Fix.** The words under `missing` apply to ids, as in a flat table. A vocabulary file in Athena's form is read as UTF-8.

**Test.** `test_the_settings_reach_ids_but_not_athena_s_files`.
