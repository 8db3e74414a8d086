# A confounder that is high at both ends, at small sites only, is missed: still open

Found by a model tester of the fix for [small-sites-rule-unsearched](small-sites-rule-unsearched.md). Script: `u_shaped_confounder_at_small_sites`. Release 0.3.0 has it too.

- **How it showed.** One site had 40,000 rows and forty had 1,200. At those, potassium out of range on either side confounded. Six draws of six missed -0.100 by 2.9 to 4.6 standard errors, with no warning.
  Twenty sites of 3,000 rows, a smooth U, and the same rule at every site were all covered.
  With 44 covariates, the two-part rule of the earlier entry was missed too: in 3 of 3 draws at 60 sites of 200 rows, and 2 of 4 at 40 of 500.
- **Likely cause, from reading.** `site/search/local.py` starts from cosines of each number, which take up a shape in one covariate. It returns only the terms that it learns beyond those, and the site's
  correction shrinks its own cosines to the pooled ones.
- **Two quick tries failed,** on three draws whose bias was 4.5, 2.9 and 4.0 standard errors. Starting the search with no cosines gave 3.4, 2.5 and 1.1, and the first still missed.
  Returning the cosines as the site's own terms, where they removed a chi-square of 15, gave 4.5, 2.9 and 4.5. Neither was kept. A pooled search among the small sites alone has not been tried.
- **Test.** The last in `test_outweighed_sites.py` is marked as expected to fail.
