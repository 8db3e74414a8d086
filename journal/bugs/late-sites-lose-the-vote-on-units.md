# The one site that answered set the network's units

**Found by** a model tester of the core under faults, in `late_sites_lose_the_vote_on_units` and `late_site_refused_for_being_late`.

**How it showed.** Three sound sites missed the first round of a narrow cohort. Table 1 gave a creatinine of 93.9 for 1.06, and the
sound sites were told to check their mapping. In the other script a count was 0 or 1 at the site that answered, and the late sites were refused.

**Cause.** A narrow cohort's units and kinds of column came from the answers alone.

**Fix.** When some site has not answered, all the registrations vote on units. An outvoted site's quantiles are converted before they
are mixed. Where no site that answered has the column as a number, the late sites' tables give its scale. Such a study is also
[planned again](late-sites-confounding-not-learned.md) if it has not published.

**Test.** `test_ranges.py`, the two tests of late sites.
