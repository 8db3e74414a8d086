# An outcome that was seldom recorded got far too much noise

**Found by** a model tester of the statistics, with `outcome_seldom_recorded`. With 5% recorded, the interval was -0.50 to 0.25.

The cause and the fix are those of [sixteen rows a patient](sixteen-rows-a-patient.md). It is now -0.053 to -0.029.

**Test:** `test_an_outcome_that_is_seldom_recorded_gets_no_more_noise_than_it_needs`.
