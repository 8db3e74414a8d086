# `predict --site` gave a subgroup's effect to a site that has nobody in it

Found by a model tester of the last fixes to estimates. Script: `site_without_icu_profile`.

- **How it showed.** A drug worked only in intensive care, a subgroup that went with the modifier. A hospital with no such unit got -0.10 (-0.165 to -0.04) for 0.
- **Cause.** [A withheld subgroup gets the network's slopes](profile-at-site-withheld-subgroup.md), whatever its share at the site. Unless its column is a covariate, a site with nobody in it looks like one that lacks the column.
- **Fix.** The interval spans a second reading, in which the slopes fall with the site's rough share (`Profiles.readings`). That draw is now -0.10 (-0.165 to 0.058). No estimate moves.
- **Wrong guess.** We first took it for a fault at a share of nil. It missed just as often where the site had a twentieth of the usual share.
- **Test.** `test_a_profile_is_covered_at_a_site_with_next_to_nobody_in_a_subgroup`.
- **Cost.** The estimate is still off centre at such a site, and `predict` fits twice. Small sites that lack the column are wider too: a half-width of about 0.12 for a subgroup's part of 0.18.

Twelve draws, for a profile with the modifier. Each cell has the figure before, and then after.

| The site | Covered | Half-width |
|---|--:|--:|
| 3,000 rows, nobody in the subgroup | 0, 12 | 0.09, 0.29 |
| A twentieth of the usual share | 0, 12 | 0.09, 0.28 |
| Lacks the column | 12, 12 | 0.20, 0.20 |
| 300 rows with the usual share, withheld | 12, 12 | 0.37, 0.38 |
