# An omitted subgroup told of one patient

**Found by** a model tester of the release guards, with `omitted_subgroup_reads_one_patient`. Four studies read 128 of 128 patients' HIV status, and none was held.

**The cause.** An empty subgroup counted as released, and one of 1 to 10 as withheld. **The fix** is [the rule for decisions](decisions-turn-on-one-patient.md). The script now gets 64 of 128.

**Test:** `test_nobody_and_one_patient_look_alike`.
