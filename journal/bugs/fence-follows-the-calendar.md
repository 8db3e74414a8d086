# The noise on a stay followed the years of admissions

**Found by** a model tester of the fixes to estimates, with `date_formula_drowned_in_noise`.

**How it showed.** With stays of about four days over five years, `LEAST(died_on, discharged) - admitted` had intervals 65 to 110 times as wide as `discharged - admitted`, with no warning.
It came with [the fix for long stays](fence-cuts-long-stays.md), so no release has it.

**Cause.** The fence's reach is at least the range that the formula's columns make likely. That was worked out from the dates' ranges as if they were independent, which gave 1,800 days.

**Fix.** The likely range of a span between dates is measured, as a plain formula's is. Each end may be a choice among dates that read one column each, and the outcome must vary with the span alone.
If too few patients differ in such a span, too few differ in the outcome, and the likely range is not used. The script's half-widths are 0.059, 0.076 and 0.056 on three seeds, and its control's is 0.056.
All three forms of `fence_cuts_long_stays` still cover, and `noise_scale_reads_one_patient` guesses 8 of 16.

**Considered, and not tried.** Moving the subtraction inside `LEAST` would bound every stay by the longest time to a death, and so cut survivors' long stays.
Measuring every choice among columns would let `LEAST` of many flags pick out a patient.

**Tests.** The last three in `tests/disclosure/test_chosen_patient.py`. The third is a guard, and passed before.

A span beside another column, or with one choice inside another, was [mended later](span-beside-a-column.md).
