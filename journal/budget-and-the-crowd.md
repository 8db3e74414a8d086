# Counting the other hospitals in a sealed total

**This design [was undone](#why-it-was-undone).** Its code is `paths/crowd_in_the_budget.patch`.

R8 again, after [decoys](budget-over-many-cohorts.md). A week of OMOP studies with one outcome had 66 of 241 held, and a week at a flat site with small arms had 30 to 98 of 200.
`python -m benchmarks.privacy.small_hospitals` replays both.

## What ordinary work was charged for

We printed the column and the limit behind the holds, and the weights that the regression put on each sum.

| Week | Limit | Column | Who was alone | Exposure, of 8 |
|---|---|---|---|--:|
| Flat, 12 tables | All analysts', every time | The outcome | Mostly the one patient of an arm who is over 90: no limit on age, less `age < 90` | Up to 19 |
| OMOP, 2 hospitals | All analysts'. The busiest one ended under 3.9, of 4 | Membership. Arm and age came next, at 6 to 12 | The one who had had the main outcome | 20 |

So hardly any one analyst was near the limit. The week as a whole isolates somebody by chance.

**Could an analyst know?** We had hoped not, but at a hospital that is alone she can. The same studies count the difference, and so show that it is one patient. In real summaries of 150 rows, 40 studies on each side
tell the count with a squared z-score of about 40, and the outcome with 13. The charge is true there. It is false in a network, where over two thirds of it is for sums that open only in a total,
and every other hospital has treated patients over 90.

## Options

| Option | Trial | Verdict |
|---|---|---|
| Decoys at flat sites too, with one patient's variance in an arm | From real summaries: 13.6 falls to 4.3 if 30% have the outcome, but 12.6 only to 10.2 if 5% do. A variance of a tenth for everybody, which costs 5% of width, leaves 5.2 | They do not hide the outcomes that people study |
| Decoys for OMOP studies of one outcome | Not built, since decoys hide [less than was thought](bugs/decoys-were-overrated.md) | It would also delay the hold of a washout campaign, from 4 studies |
| Leave out a patient whose budget is spent | Reasoned. She is in 150 of the week's studies, and each later one without her adds to the scarce side of the subtraction | It exposes her faster |
| Add noise once a budget is spent | Reasoned. An answer would depend on the site's record, which a standby lacks | Studies would not repeat |
| Treat the other patients' arms as unknown | The count gives them away, as above | A weaker promise |
| Count the other hospitals, in both limits | Reasoned. A site cannot tell whether a patient is like nobody elsewhere | One analyst's campaigns would last three times as long |
| **Count them only for other analysts' studies, and only where the patient is alone by chance** | Below | Chosen |

## The design

A site records with each sealed summary how many patients the rest of the network has for each of its own, and what its open part cost. Both come from public figures, so a standby gets them with the other costs.
A late answer, which may have a total of its own, gets neither. No summary changes, so no estimate or interval does.

The limit for one analyst is as it was. In the limit for all, the open parts count in full, and so do the asking analyst's own studies. What the others' sealed sums add, E, becomes E / (1 + 0.16 r E):
the regression's answer if r patients like her are in the same sums.

That supposes that there are such patients. So two more regressions, at the full cost, ask whether she is alone by the treatments only, or by everything else.
A washout is left out of the second if at least 11 of the hospital's people have ever had that outcome. The largest exposure counts.

Two first versions were wrong. One kept `died OR fell` in the regression on treatments, and held up to 50 of 200. The other took the arm for chance where a subgroup reads the treatment's column,
and never held five analysts who shared the campaign "padded in the other arm".

## Results

| Replayed week | Hospitals | Held before | Held now |
|---|--:|--:|--:|
| Flat, 150 rows, three seeds | 3, or 40 | 50, 98 and 76 of 200 | 0 |
| Flat, 2,000 rows with 2% treated | 3, or 40 | 82, 30 and 61 | 0 |
| Flat, 60 rows | 3, or 40 | 84, 87 and 58 | 0, 0 and 10 |
| OMOP, 20,000 people, one outcome | 40 | 66 of 241 | 1 |
| The same, with four outcomes | 5 | 0 | 0 |

The OMOP weeks are now charged a real summary's cost, which is higher than the earlier replays' was. The one hold is the busiest analyst's 34th study of the week, which reaches 4.0 of her own limit in a cohort of 18 patients.
Five analysts who share any of the 32 flat campaigns of the tests are held just when they were.
On real nodes, with hospitals of 150, 600 and 600 rows, nine analysts ran 60 studies with and without `age < 90`. All published, where 0.5.0 held the 44th.

## What it costs

- Analysts who act together can pass for chance: by a condition that two patients meet, one in each arm, or by a washout of a common outcome that only she has had *before*. The open parts still hold them, but later. Of five hospitals, one held such a washout after 39 studies by two analysts, or 20 by five, where it was 9.
  Each is still held at her own limit as soon as before.
- The site is not told if its sums were opened apart, as a discordant site's are, or if the same studies were run without it.
- A check that is over the limit runs four regressions for one.

## What is left

- A hospital that is alone, or does not seal, still holds such a week. So does any hospital for one analyst who runs dozens of these studies herself. Those charges are true, or cannot be told from true ones:
  `test_ordinary_studies_are_not_held_where_few_are_treated` stays an expected failure.
- Where just one of a hospital's patients is over 90, `age < 90` is the campaign "with and without", and is held.

## Why it was undone

A tester showed that [the credit was given to totals with no crowd in them](bugs/crowd-credited-to-lone-total.md). We asked what a site would have to know for it to be true.

| It must know | Could it? |
|---|---|
| That its batch has other hospitals | Only on a coordinator's word, after it has answered |
| That no later version opens its sums apart, or the others' without it | No. A withdrawal or a discordant site can do so days later |
| That no study of the other hospitals alone is subtracted | No. Any analyst may choose the sites, and this one is then never asked |
| That the others have patients like her | No. Two analysts' washout lasted 39 studies, for 9, in a total of five hospitals |

Only the first could be built, so nothing is credited. The weeks above are held as before, and a hospital must approve those studies or trust their analysts.
