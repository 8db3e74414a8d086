# A formula hid a patient from the budget among a band of others who never have the value

**Found by** a model tester of privacy and the recent fixes. With the men in beds 301 to 699, `pregnant AND ABS(bed - 500) * (bed <> 17) < 200` was answered 20 times of 20.

**The cause.** [The budget](patient-hidden-by-a-formula-or-list.md) sought runs in which the summed column never varies only at a tested column's two ends.

**The fix.** It seeks them anywhere in the column. The campaign is held within 8 studies.

**The cost.** Of 100 simulated series of 30 honest studies, with bands of ages, days and beds that never have a value, none is held sooner. Two go further, with [the fix for dispositions](budget-held-studies-for-a-rare-disposition.md). The checks take 7% more CPU.

**What remains.** A kind that only two columns mark together still hides her. A search of pairs of columns was not tried. Its test is in `tests/site/access/test_open_holes.py`.

**Test:** `test_a_patient_is_not_hidden_among_a_band_of_others_who_never_have_the_value`.
