# A site that could not see the confounders passed for one that could

**Found by** a model tester. One site's policy barred three confounders. The headline was -0.061 (-0.078 to -0.044) with no warning, where the truth is -0.079. A denied domain or an absent table went unremarked too, as did an absent `death` table.

**The cause.** The `lacking` standing came from blanks in columns. A history has no blanks: what is hidden looks like what never happened.

**The fix.** A site states which domains it can read, and whether it bars a concept whose cell the sparse model lists. It is `lacking` if it misses a domain, a covariate's concept set or a concept that other sites use. The same study gives -0.060 (-0.115 to -0.044), and names the site. An absent or empty `death` table gets a warning.

**Not chosen.** Counting a site's barred records would tell what the bar is there to hide. Treating every bar as a gap would widen each study for a concept that none adjusts for.

**A wrong guess.** At first a domain counted as used if any site had records in it. One site's wholly unmapped procedures then made every other site lacking, so only mapped records count.

**What is left.** The estimate keeps its bias; only the interval allows for it. A barred concept may share a cell with a listed one, which widens the interval needlessly. If every site bars some listed concept, none is set apart.

**Tests:** `tests/data/omop/test_blind_sites.py`.
