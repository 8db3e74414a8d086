# Whether a refused count named a criterion could read one patient

**Found by** a tester: `emptied_criterion_reads_one_patient`. Of 300 dry runs each, it was named in 170 for a patient with a diagnosis, and in 118 for one without. None was held. No release had it.

**Cause.** That decision counts whom the leading criteria leave. A refusal was charged only for the whole cohort, which nobody could move.

**Fix.** Such a refusal is charged for each of those counts too.

**Test.** `test_counts_whose_first_criterion_reads_one_patient_are_held_though_nobody_meets_the_rest`.
