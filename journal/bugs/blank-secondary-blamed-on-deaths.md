# A secondary outcome's blanks were blamed on the competing event

**Found by** `benchmarks.accuracy.every_figure --first-seed 5000`. In 10 of 1,000 sound draws a site was left out because its column "gives no time". 0.5.0 left sites out of the same 10, and of 21 more for another cause.

**Cause.** A patient who died counted as ended by the competing event unless the outcome was known to have come first. A blank outcome never is. So where the outcome was common, that group was mostly blanks by its very definition.

**Fix.** Blank times are compared between all who died and the rest, and again for those who are known to have died first. Six draws still lose a site, as in 0.5.0: it has under 250 rows, and too few in an arm.

**Test.** `test_a_common_secondary_outcome_may_be_blank_at_random_beside_deaths`.
