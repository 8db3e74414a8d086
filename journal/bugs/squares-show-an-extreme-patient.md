# The new sums of squares showed an extreme patient's rare flag

Found by a model tester of the fixes to the estimator. Script: `squares_leak`.

- **How it showed.** From a summary, whether the longest stay had a 2% flag was guessed rightly at 81% of 64 sites.
- **Cause.** The sums that [uneven-variance](uneven-variance.md) added had noise for a usual patient's part. One patient held a large share of the squares.
- **Fix.** No row counts for more than the fifth largest, and the noise is three times as large. Two runs then gave 56% and 62%, where the older sums gave 44% and 62%.
- **Test.** `test_one_extreme_patients_flag_hardly_moves_the_squares`, for the cap. `test_squares_noise.py`, for the noise: the flag moves the sum by 0.7 times its noise, and by 1.9 without the factor of three.
- **Cost.** The variance's shape is less sure at small sites. `costly_flag` still passes.
- **What failed.** The cap alone left 72%. The new sums also redrew all noise, and two tests that rested on one draw failed. They had failed for 2 of 8 and 1 of 12 seeds before, and now judge 6 and 16 draws.
