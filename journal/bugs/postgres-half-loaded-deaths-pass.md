# A half-loaded table of deaths passed

**Found by** a tester (`postgres_half_loaded_deaths_pass`). The result was -0.0059 for -0.0099, in 0.5.0 too.

**Cause.** Only 75 of the 5,000 sampled people were dead, and the allowance for chance was that of a count: 58%.

**Fix.** Deaths are measured whole, as is any table with records for under a tenth of the people. A lost range now needs only to have held 15 people. It costs a copy of those tables for each cohort.

**Test.** `test_deaths_that_few_of_the_sample_have_are_measured_whole`.
