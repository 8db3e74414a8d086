# An outcome with a rare part passed the check on deciding blanks

**Found by** a model tester of the fixes to estimates (`rare_part_passes_deciding_blanks.py`). `died = 1 OR readmitted = 1`, with `readmitted` 60% blank at 40 sites of 250,
was published as -0.11 to -0.13 for -0.054.

**Cause.** [An earlier fix](outcome-part-in-the-cohort.md) ignored a part that fails for too few patients to count. Eight deaths a site are too few, and are just whom the blanks overweight.

**Fix.** A part is ignored only if the cohort's text implies it: it is one of the criteria, or follows from those on its one numeric column. No patients are counted. The script's sites are refused, with `--large` too.

**Cost.** A part that holds throughout the cohort only by the data, or by criteria on other columns, counts again. The refusal names the remedy.

**Tests:** `test_meant_conditions.py::test_a_rare_part_of_an_outcome_still_decides_who_is_known` and `test_implication.py`.
