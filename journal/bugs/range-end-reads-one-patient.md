# A function around a polynomial made the noise show one patient

**Found by** a model fixer, while reading the fence for [small divisors](fence-cuts-small-divisors.md). It was shown in one process.

**How it showed.** With the outcome `age + 1e4 * GREATEST(hiv - (n - 700) * (n - 700), 0)`, the standard error was 64 if patient 700 had HIV, and 0.85 if not.

**Cause.** Any sum of short products was measured as a column is. The near end of its range was the chosen patient's value, which is no outlier, and `GREATEST` then magnified it.

**Fix.** Inside a function, product or quotient, only parts with no constant to aim are measured: stored columns, differences of two, and short products and quotients of those.
The rest is interval arithmetic. A span between choices of dates is taken as far on both sides of its median. The two standard errors are now within 2% of each other.

**Test.** That formula in `test_the_size_of_the_noise_does_not_show_one_patient`.

**Cost.** A sum that cancels inside a function is wider: `GREATEST(total - a - b, 0)` by 3.3 times, and `GREATEST(after - 0.95 * before, 0)` by 2.8. `LEAST(0.7 * a + 0.3 * b, 1000)` is 1.2 times as wide.

**Not tried.** A column's own highest and lowest values are still read exactly, so a threshold near one may tell of the patient who has it.
