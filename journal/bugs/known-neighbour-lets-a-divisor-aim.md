# One study read a patient's flag off the standard error

Found by a model tester of the fixes to reading. Script: `quotient_aimed_by_cohort`.

- **How it showed.** `hiv / (GREATEST(bed, 700) - 699.999)` in the cohort `bed >= 699` gave a standard error of 0.0005 or 0.72, by the flag of bed 700.
- **Cause.** A column over a shifted or capped one was measured to its ends, less a lone extreme. Bed 699, known to have the flag, kept bed 700 from being lone.
- **Fix.** Such a quotient is measured only if enough patients have a divisor within four times the smallest. Otherwise its range is the highest numerator over the lowest divisor, which that flag does not change.
- **Test.** `test_a_second_patient_whose_value_is_known_does_not_let_a_divisor_aim`.
- **Cost.** More noise where a shifted or capped divisor is tiny for a few patients.
