# A site's conditions stop while its observation periods go on

A model operator cut the largest site's conditions off in 2017. A true risk difference of -0.079 became -0.060 (-0.075 to -0.045), with no warning,
because the later years counted as time without events. Real tables do this when one feed lags, or when periods end in 2099.

`data/omop/outages.py` now looks, in the tables that hold the study's outcomes, for gaps of over two months in the records of 20,000 of the cohort. A gap in which
30 records were expected is taken out of every observation period, and the result names the site. One rule covers a feed that stops, starts late or pauses.

| Option | Why it lost |
|---|---|
| End observation at the table's last record | One misdated record defeats it, and it would cut a sound, sparse table short |
| End it where the rate falls below a share of the usual | A table with dense histories and few outcomes would lose true events |
| Only warn | The estimate would stay wrong |

These were rejected by reasoning, and not built. A feed that thins to a trickle is still missed. The tests are in `tests/data/omop/test_outages.py`.
