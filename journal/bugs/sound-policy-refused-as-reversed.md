# A sound site was refused as having its treatment the other way round

**Found by** testers, as two leads: practices that choose an arm by a coin, and hospitals 5 to 8 of the demo.

**How it showed.** With 30 such practices at each of four sites, one site was refused in 4 of 20 draws.

**The cause.** Sound sites' correlations of treatment with each direction were taken to differ by 0.02, independently. Policies differ by far more, and in all directions at once, as does chance among a few clusters.
And the site's effect, which tells a contrary policy from swapped arms, could only count against it.

**The fix.** The variance now includes the chance among clusters and, for a refusal, the spread that the other sites show along the pattern. A site whose effect is clearly on the others' side is never refused for its treatment.
None is refused in 40 draws of the practices, or in 12 networks of three or four of the demo's hospitals. A site may still lie apart in them.
I first let that spread lessen the doubt by which a site lies apart too. Coverage in `varied-swapped` then fell from 19 of 20 to 16 of 19.

**Tests:** `tests/combining/judging/test_mirrored_sites.py`: its last two tests. Two older tests required the refusal of a sound site with the usual effect.
`test_among_four_sites_one_may_treat_the_least_sick_once_that_is_declared` now has no effect, so that nothing clears the site. `test_a_late_third_site_may_lean_the_other_way_but_not_have_its_arms_swapped` now gives the refused site the opposite effect, as swapped arms do.
