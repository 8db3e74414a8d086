# The test of a swapped OMOP site drew it as already turned round

**Found by** the list of known bugs: T18.

**Cause.** The test made up the site's traits, as they are once the history's model has turned it round. So it could not see that step fail.

**Fix.** `test_that_site_is_named_in_nine_of_ten_whole_studies` runs whole studies, at the first form's 90%. The site has half of 3,850 patients, and the drug does nothing.

**What it shows.** The site was named in 20 of 20 studies, and a sound one in 1 of 20. Where the codes sway treatment half as much, it was named in 8 of 10, and at three tenths in 2 of 10. **That fault is open,** and is the test's expected failure.
