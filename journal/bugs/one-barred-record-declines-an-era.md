# One barred record declines a concept's eras (R60, open)

**Found by** a tester of [the fix for eras](barred-records-were-read.md), with `one_barred_record_declines_an_era`. That fix caused it.

**How it showed.** A hospital bars HIV, and about 600 of its 4,000 patients have an era of a broad disorder. One of their records has a source code that maps to HIV. The hospital declined an ATLAS cohort of those eras in both of two draws. Without that one code it answered, and so did 0.7.0 with it. A barred type concept that no record has also made it decline, where 0.7.0 answered.

**Cause.** `_barred_eras` judges a whole codeset, and not each era. So the refusal also depends on one barred record.

**Why it is open.** The old fault let barred records be read, which is worse, so the fix stays. The likely remedy is to drop only the eras that hold a barred record of their patient. That changes cohorts, and it was found after those were settled for the release.

**Test:** `test_barred_records_do_not_decide_whether_a_study_of_eras_is_declined`, which is expected to fail.
