# A refusal told of one patient

**Found by** a model tester of the release guards, with `refusal_reads_one_patient`. A derived flag that was 2 for one patient made the site refuse: 24 of 24 right.

**The cause.** Several checks refused on any one row. **The fix** is [the rule for decisions](decisions-turn-on-one-patient.md). A few odd values in a derived flag are read as blank, and codes for unknown are looked for only in the table's own columns. The script now gets 12 of 24.

**Test:** `test_nobody_and_one_patient_look_alike`.
