# A column of three bands was refused as numbers mixed with text

Found in 0.6.0 with the Rotterdam data's `<=20`, `20-50` and `>50` (`three_bands_refused`).

**Cause.** A cell such as `>50` counted as a formatted number, and the column was refused if those outnumbered its words. So the verdict hung on which band was commonest.

**Fix.** A column of at most 20 different values is categories if its only formatted numbers are such bounds. A measurement with a limit of detection has more values, and is still set aside.

**Tests.** `test_a_few_bands_are_categories` and `test_a_measurement_with_a_limit_of_detection_is_no_set_of_bands`.
