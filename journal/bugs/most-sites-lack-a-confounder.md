# Nine sites that lacked a confounder outvoted the one that had it

**Found by** a tester, with the script `most_sites_lack_a_confounder`.

**How it showed.** The result was 0.082 (0.069 to 0.087) for a true 0. The one site that adjusted for lactate was called discordant and replaced.

**The cause.** The list blamed two rules of the combiner, but the first fault was in the fit. It distrusts a lone site whose own slopes are far larger than the others'.
The site with lactate needed a large slope on it, since the shared one starts at zero. So it was given no trust, the shared models never learned lactate, and they foresaw a bias of 0.000 from lacking it.
Only a foreseen bias excused a site from the vote. The same happened when the site with the column merely answered late.

**The fix.** Three changes, each of which covers a case that the one before does not.

1. The fit compares a site's own slopes only on terms that the median group has too. The foreseen bias is then 0.085 to 0.096.
2. If the models saw next to no values of a covariate, they foresee nothing, and the broad guess for OMOP histories is used.
3. Whatever is foreseen, sites that lack a covariate have no vote against one that has it. It lies apart, and intervals span the result without it and the result without them. The vote stands if other sites with that covariate side with the majority.

Other forms of the script found two more faults.

- **A U-shaped confounder.** The site was distrusted for its multiple of the shared predictor, which holds its own terms, so that is not compared either. And the made-up patients had a lab's plain scale as a line in its normal score, so that the two terms of the U cancelled.
- **A column that is filled for an eighth of the patients.** Only a sixteenth counted as lacking, and three such sites of ten gave 0.026 (0.020 to 0.031) for 0. About a quarter now counts, if it divides the sites' effects beyond chance. A fuller column still does not, since sites send their shares only to a factor of two.

The nine are now set aside, so under the default coverage rule the study fails and names lactate, as in 0.4.0.

**Tests:** `tests/combining/judging/test_outranking.py`.
