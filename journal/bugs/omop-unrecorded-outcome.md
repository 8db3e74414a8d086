# A site of OMOP tables that never recorded the outcome counted as showing no effect

**Found by** a model tester. With no outcome record among one site's 3,000 patients, where the others had 15%, the headline was -0.058. The same rows pooled, with those records, give -0.092.

**The cause.** A compiled cohort has "no event" wherever there is no record, and the checks that compare flat tables skip OMOP tables. Without a `concept` table, a site cannot even tell that the outcome is in a domain that it denies or lacks.

**The fix.** In Profile, each site states each outcome's domain and its share of the whole database, if enough people have it. Later requests carry the lowest share and the domains. A site with next to no such person is left out of the outcome if it has none of those domains, or if that share would give it 50 people. The four forms of the fault now give -0.083 to -0.085, from the other sites.

**Not chosen.** The cohort's events would select sites by their result, and drop a small site that truly has none. The registered counts hold only about 4,000 single concepts, and no sets. A test for exactly no record would let one patient decide the refusal.

**What is left.** A site that records a fraction of its outcomes stays in. The 50 is the flat tables' judgement, and was not tuned here.

**Tests:** `tests/data/omop/test_blind_sites.py`.
