# A sound large site was now and then called reversed

Found by a model tester of the search at small sites, with `sound_large_site_called_reversed`.

- **How it showed.** In a survival study of patients aged 78 and over, only eight small sites had a confounding rule. One of two large sites was refused as "the other way round", and the study failed at 56% coverage.
  That happened in 2 of 41 draws, and in none of 41 with release 0.3.0.
- **Cause.** The pooled search now finds the small sites' rule, which is null at a large site. That site must oppose it by a z of 2.5, and by a quarter of the others' slope.
  But that slope was a mean over rows, so the other large site took it near to nothing, and chance alone decided.
- **Fix.** The slope is that of the median other site, each measured along the votes of the rest.
- **Measured.** The script was not kept, so three such networks were written again, with 50 draws each. The z that a large site needs rose from 2.5 to 2.8, to 4.2 to 7.1 (medians).
  Of its 300 large sites, one was named before and none is now. Of 200 reversed sites in ten other kinds of network, 174 are named before and after.
- **Test.** `test_unlike_hospitals.py::test_a_large_site_is_reversed_only_if_it_mirrors_what_small_sites_show`
- **Limit.** A site at which nothing predicts the outcome, and whose reversal could give a z of only 10 or less, is still named about once in 160 studies.
