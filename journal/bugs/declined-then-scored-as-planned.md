# A site that declined or missed a planning round was scored as if it had been planned for

**Found by** a model tester of the sites and rounds, in `declined_then_answers`.

**How it showed.** A site with 19% of the rows declined Profile, allowed the column, and was scored. Its own effect was -0.057
(-0.072 to -0.042) for a truth of -0.1, and the study's -0.0925 (-0.098 to -0.087). Small sites that answered Profile and then went
offline gave a late version of -0.073 (-0.080 to -0.066).

**Cause.** `missed_planning` and the request's `unplanned` had different rules. The second named only sites that were silent in Profile,
or sent nothing to a Map round.

**Fix.** A site is unplanned once any round has asked it in vain, Fit and Bridge included. The plan allows for the registered blanks and
levels of one that declined Profile, as for one that was offline. The script now gives -0.104 (-0.119 to -0.090) for the site, and
-0.102 for the study.

**Test.** `test_replanning.py::test_the_planner_is_told_of_a_site_that_declined_a_round`, and
`test_unplanned_sites.py::test_a_site_that_misses_any_one_round_is_unplanned`.

**Cost.** A site that misses only a Fit round now makes its own search in Score, and may widen the interval.
