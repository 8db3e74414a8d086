# Miscodings that pass, and what is left to try

These were recorded by the project's own benchmarks, in [the entry on fillers](../miscodings.md) and
[that on discord](../discordant-sites.md). Each open one has a test that is expected to fail, in
`tests/cohort/vetting/test_open_miscodings.py`.

## A corrupt site in the headline: partly fixed

Under five sites nobody is discordant, so shuffled outcomes went straight in. Such a site is now refused if the covariates
sway its treatment as elsewhere, while its outcome surely has under half of the shared slope, and none beyond chance. The effect plays no part.

| Sites x rows, 10 draws | Interval held the sound estimate, before | Refused | Held, after |
|---|--:|--:|--:|
| 3 x 8,000 | 10% | 90% | 90% |
| 4 x 8,000 | 10% | 100% | 100% |
| 4 x 2,000 | 60% | 100% | 100% |
| 4 x 500 | 100% | 0% | 100% |

No sound site was left out. My first rule ignored the treatment, and refused the sound site of `controls_from_other_sites`, where a hidden
factor alone decides both. My second refused a late site with codes of its own, on which the shared model fitted badly,
so now no single covariate may predict the outcome either. A randomised trial's shuffled outcomes still pass. The cost is that a sound site is refused if its covariates
guide treatment and say nothing of the outcome. The test is in `test_hidden_miscodings.py`.

A shift in one arm is still open. Its table is that of a hospital with another effect, so only a vote on effects can judge it, and
a lower bar there flags sound sites. I see nothing left to try.

## A reversed outcome, weakly predicted: open

I tried lower limits for the others' agreement and the site's opposition, on 240 networks at an AUC of 0.6. The last column is the
price: a site whose outcome the covariates do not predict.

| Limits | Reversal named | Sound site named | Unpredicted site named |
|---|--:|--:|--:|
| **2 and 2.5, as now** | 65% | 0% | 0.4% |
| 1 and 2 | 80% | 0% | 3.8% |
| 1 and 1.5 | 89% | 0% | 11% |
| 0 and 1 | 97% | 0% | 18% |

Small studies with weak covariates are common, so the limits stay. Intervals [now allow for it](reversed-outcome-shows-in-its-rate.md) where the site's rate mirrors
the others'. That cannot help near a rate of a half, where a reversal that nothing predicts gives a table that a sound site could have.

## Swapped arms among five or more

Intervals [now allow for them](mirrored-site-passes.md), though the site cannot be refused. The table is exactly that of a hospital with the opposite policy and the opposite effect. Only the effect differs from a
contrary policy, and a test of it refused a sound site in 1 of 12 draws. Nothing is left within the data. For the same reason, a sound contrary site is still
refused among three or four.

## A small factor in units: open

An outcome times 1.2 is exactly that of a hospital whose values are higher and wider, and 36% of real sites' medians are over 1.15 from the usual.
The spacing of the recorded values would show a conversion, but a site that measures in its own units has none. Nothing is
left but for sites to declare units, which is a new feature.

## Zeros among small values, and partly recorded flags: open

Each is exactly the table of a hospital with more true zeros, or a rarer condition. The vote on zeros was changed
[for small sites](sound-hospitals-refused.md), which does not help here. **Left to try:** allowing for a flag that is far rarer than
elsewhere as for a lacking one. That would widen or fail studies with specialist hospitals, and was not built. Nor was a vote for columns beyond the profile's room.

## Sound work that is still refused or held: open

- With strong proxies that are flags, ten sites of 120 lost 0, 2 and 1 sites in three draws. That was [mended later](flag-proxies-at-small-sites.md).
- A series of 30 whose outcome reads a column of its cohorts had 19 answered. That was [mended too](series-held-for-a-shared-column.md).
