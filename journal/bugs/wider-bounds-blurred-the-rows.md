# Bounds that the Census widened put heavy noise on the count of rows

**Found by** a simulation, while measuring W31.

**How it showed.** With 40 very large costs at 20 small sites, the standard error was twice the pooled rows'. Some studies of 500 or 4,000 patients were refused for having too few in an arm.

**Cause.** The noise on a sum of rows took the outcome's standard deviation, which such costs raise fifty times.

**Fix.** It takes at most the usual one. The standard error is then 1.0 to 1.2 times the pooled one.

**Test.** `test_bounds_that_the_census_widens_put_no_more_noise_on_the_count_of_rows`.
