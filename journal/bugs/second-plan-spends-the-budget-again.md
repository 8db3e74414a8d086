# A second plan spends the budget again, and a hospital then sits out (K33, open)

**Found by** a tester, with `new_plan_spends_the_budget_twice.py`.

**How it showed.** Eighteen studies, half of which left out one patient of a small hospital, published while the largest was down. Each was planned again when it returned, and nine closed without the small one.

**The cause.** A question is admitted once, and keeps that noise. A second plan gives new sums, which are rightly charged, but it has nothing set aside and cannot ask for more noise. The coordinator then publishes without the site.

**Not yet tried.** The site could admit each plan by itself, with the choice of more noise. It must then tell a new plan from a later round, also after losing its record. To leave the second plan uncharged would buy this with privacy.

**Test:** `test_a_second_plan_loses_no_site_that_answered_the_first`, which is expected to fail.
