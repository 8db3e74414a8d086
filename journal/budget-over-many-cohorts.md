# Why the budget held ordinary OMOP work

R8 and `budget_holds_ordinary_screen`. A screen of 15 pairs was held at hospitals of 1,500 patients, and a small hospital held a study after about ten that shared a drug.
The case blamed `noise`, which a series raises for variants and not for pairs. Raising it would have widened every interval, so we printed each column's exposure instead. Every study here is charged as a small one, which is the dearest.

## Three faults of accounting

| Fault | Fix | Worst exposure, of a budget of 4 |
|---|---|---|
| `treated` was one fact in every study, though it names other drugs in each. Being in the cohort of A and C gives away the arm in A against B. The budget took such patients for a kind that never varies, and so left next to nobody to hide the rest | Two studies' arms are one fact only if both drugs overlap, in either order. Membership is still charged across all designs | A screen at 1,500 people: from 21.7 to 2.0 |
| An earlier study's sums were cut down to the new cohort's patients. The few who switched drugs then seemed to be all that two pairs differed by, where hundreds do | Up to 256 of each earlier cohort's other patients count as cover. They do not count in the passes that look for padding | At 300 people: from 9.3 to 2.0. At 150 it is 2.6, and at 800, 1.5 |
| With several outcomes, the models and the other outcomes cover patients who have had the main one. They were charged as if they did not, so two studies seemed to differ in far more sums than they do | `Cost.modelled` and `Sums.modelled_cohort` | All analysts together, after a week at 8,000 people: from 28.8 to 20.5, of 8 |

Of five campaigns against one patient in `tests/site/omop/test_budget.py`, four are held within four studies, as in 0.5.0. The one with new comparators is held after five, where it was four. Its fifth study has no partner to be subtracted from yet.
A tester tried ten more. All were still held, but eight later than in 0.5.0: at worst after 17 studies for 5, with new comparators and `noise = 4`. By our arithmetic each such pair
tells about 0.52, so the budget is spent after eight pairs. No reader of real bundles has checked that.
A flat study's `stop` and `switch` columns were never charged, and now are.

## A week was still held

We replayed the benchmark's week at one synthetic hospital of 8,000 people: 200 studies and their dry runs, by 300 analysts, with three secondary outcomes each. Every held study was then approved.

| | Held, of 252 | The first |
|---|--:|--:|
| 0.5.0 | 128 | 29th |
| With those fixes | 101 | 50th |

The rest seems to be no fault of accounting. That hospital has about 130 patients in a cohort, so one alone has often had the main outcome before. The week studies that outcome for three estimands and two
protocols, beside dozens of studies that include her. That is a campaign of cohorts with and without one patient, whatever was meant, and the site cannot tell it from one whose outcome was chosen to leave her out.
`test_an_outcome_that_one_patient_has_had_may_be_studied_for_each_estimand` was its expected failure, and the campaign "a washout" is its twin, which must be held. So the studies themselves have to tell less. None of these was built:

| Way | What stands against it |
|---|---|
| Leave out ten secret decoys with her | Attrition would be wrong by up to ten patients a site, and a site with 30 would lose a third of them |
| Stop using a patient whose own budget is spent | It is her absence that singles her out |
| Raise the site's noise when it would otherwise hold | A total takes its noisiest site's scale, so every interval in the batch widens |
| Make half of the noise's variance the same for every study of one cohort | The most promising. Repeats would then add up to twice one study, however many. It needs such draws in the sealed protocol |
| In a large study, let the noise on counts grow with their sampling error | It helps a network of large hospitals and no small one, and counts would no longer be good to three patients |

The replay overstates the holds in a large network, whose studies cost less. We did not measure by how much.

## Decoys, and three more faults of accounting

That the rest was no fault of accounting was a wrong guess, in part. We changed one patient of 600 at a time, and measured how far a real Score summary moved.

| Column | Charged | Found | Fix |
|---|--:|---|---|
| A competing death | 2.0, and 0.33 for each subgroup | 0.9 in all, for the median patient | It has costs of its own |
| A criterion | 0.35 | Only 0.15 is its own count. The rest counts the whole cohort | That part is charged as membership |
| A secondary outcome | As if those who had it before were in its sums | They are not, so nothing can be subtracted from a study that has it as the main one | `Asked.at_risk` |
| Age, as a modifier and in subgroups | 1.3 | 1.4 | None: the exposure was true |

So the studies did have to tell less. Noise that is shared entry by entry needs the same layout in each study, and a patient is in the cohorts of five pairs of drugs.
Noise that is shaped like patients needs neither, and no change to sealing. About 16 *decoys* count for a quarter more or less in the main outcome's sums, chosen by a hash of the patient and the outcome's concepts.
The regression takes them as an error that those sums share. It gives them no credit for an outcome or a death, and next to none for a rare trait, which the decoys would not have.

| Also weighed | Why not |
|---|---|
| Exempt age and sex, or common outcomes | The patient is truly read |
| Count the other hospitals in a sealed total as cover | An analyst can subtract a study without this hospital |
| Leave those who had the outcome out of the sum of deaths | Built. It is exact, but it singled out each lone event: deaths reached 8.7 for 3.7 at 4,000 people, and a sound test was held |

| Replayed week | Held before | Held now |
|---|--:|--:|
| 8,000 people | 101 of 252 | 0 |
| The same, on another seed | Not run | 0 of 251 |
| 20,000 people | Not run | 0 of 241 |

The replayed studies have four outcomes each. A screen of 15 pairs and 80 outcomes, with its count, was not held at 600 people or at 8,000.

Of the pooled limit of 8, the commonest cohorts ended at up to 6.4 in two weeks at 8,000 people, and at 8.2 in one at 4,000.

The five campaigns are held after as many studies as before. A washout campaign with several outcomes is held after 13 to 15 studies, where 0.5.0 held it after 3.
That is what the decoys and the true cost of a death allow. No reader of real bundles has checked it.
It cannot be 3 again, since two outcomes for three estimands are that campaign's first six studies. `test_a_washout_campaign_is_held_despite_the_decoys` bounds it.

**Costs.**

- Where a site has decoys, its Score pass runs three times.
- Each such site adds a variance of about one patient to the cohort's count.
- By arithmetic, the variance of its part of the estimate rises by one over its patients, and by 6% at most.

**What was left.** [A later decision](budget-and-the-crowd.md) takes these up.

- The window is 30 days, so several such weeks can still reach the limit.
- A study of one outcome has no decoys, since its models leave the patient out too. With such studies alone, 66 of the week's 241 were held at 20,000 people.
- A flat site with small arms is held, since `age < 90` and no limit differ by one patient of an arm. Of 200 studies by 20 analysts, none was held at 400 or 1,000 rows, 50 at 150 rows,
  and 82 at 2,000 rows of which 2% had one of the drugs. That is the campaign "with and without", which must be held. Decoys that are keyed on the cohort's condition might serve there too.
