# One study read a patient's flag off the standard error

Found by a model tester of the fixes to reading. Script: `quotient_aimed_by_cohort`.

- **How it showed.** `hiv / (GREATEST(bed, 700) - 699.999)` in the cohort `bed >= 699` gave a standard error of 0.0005 or 0.72, by the flag of bed 700.
- **Cause.** A column over a shifted or capped one was measured to its ends, less a lone extreme. Bed 699, known to have the flag, kept bed 700 from being lone.
- **Fix.** Such a quotient is measured only if no shift in its divisor goes towards zero. Otherwise its range is the highest numerator over the lowest divisor, which that flag does not change. A floor can only lessen a quotient.
- **What failed.** We first asked that enough patients have a divisor within four times the smallest. The same tester got past that with 24 more neighbours (`quotient_aimed_behind_neighbours`), and it [ruined floored quotients](floored-quotient-far-wider.md).
- **Test.** `test_neighbours_whose_values_are_known_do_not_let_a_divisor_aim`.
- **Cost.** Far more noise for a divisor that is shifted towards zero, [until a later fix](shifted-divisor-far-wider.md). [Other forms of the leak](divisors-left.md) were closed later too.
