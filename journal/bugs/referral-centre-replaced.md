# A sound site with sicker patients was replaced

Found by a model tester of combining unlike sites, with `referral_centre_replaced`.

**How it showed.** With one odds ratio for everyone and no modifiers, the referral centre was discordant, and the estimate -0.019 for -0.040.

**Cause.** "Like patients" meant alike in the basis alone, which knows nothing of their risk.

**Fix.** For a risk, a site's gap leaves out what the others' odds ratio gives at its own risk (`case_mix.py`). That alone would excuse a site that counts
the outcome differently. So the risk may differ only by 2 in log odds for each standard deviation by which the site's Table 1 differs. Seeds 1 and 2 give
-0.041 and -0.040, seed 3 passes too, and no site is replaced.

**Tests.** The first two in `tests/combining/judging/test_case_mix.py`. The second is the guard, and passed before.

**Cost.** A site that both miscounts the outcome and has very different patients can be excused.

**Still open.** An effect that needs two flags at once was off the basis, and was [mended later](product-of-two-flags.md). A continuous outcome gets no
excuse, since a site in other units has the same ratio.
