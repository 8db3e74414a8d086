# A hospital whose costs were all higher was replaced

**Found by** the list of known bugs: W57.

**How it showed.** In the world `dearer` the sound site was discordant in 16 of 20 draws, and the mean error was 9.6 standard errors.

**The cause.** Continuous outcomes were compared only as differences.

**The fix.** A positive amount whose mean is under three of its deviations among like patients may also agree as a ratio. No site is then named in those draws, and the mean error is 0.2.

Allowing that for every positive outcome broke five tests of `test_open_miscodings.py`. A measurement in slightly other units passed, and so did zeros for unknown values. Hence the limit to long-tailed amounts, and the check that a site's spread rises with its mean.
**The cost:** costs in a currency worth up to four times more or less now pass for prices. The rows are the same either way.

**Tests:** `test_costs_that_fall_by_one_share_agree` and `test_a_replaced_site_keeps_its_own_prices`.
