# A confounder that is high at both ends, at small sites only, is missed: still open

Found by a model tester of the fix for [small-sites-rule-unsearched](small-sites-rule-unsearched.md). Script: `u_shaped_confounder_at_small_sites`. Release 0.3.0 has it too.

- **How it showed.** One site had 40,000 rows and forty had 1,200. At those, potassium out of range on either side confounded. Six draws of six missed -0.100 by 2.9 to 4.6 standard errors, with no warning.
  Twenty sites of 3,000 rows, a smooth U, and the same rule at every site were all covered.
- **Likely cause, from reading.** `site/search/local.py` starts from cosines of each number, which take up a shape in one covariate. It returns only the terms that it learns beyond those, and the site's
  correction shrinks its own cosines to the pooled ones.
- **No fix has been tried.** The first to try is to return the cosines that the start found useful.
- **Test.** The last in `test_outweighed_sites.py` is marked as expected to fail.
