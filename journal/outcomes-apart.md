# Outcomes apart

## The problem

A study of OMOP tables with further outcomes fits its models on everyone who is at risk of any of them. Three scripts showed that one outcome then changed another's answer.
Patients with a prior main outcome diluted the lasso (0.065 for 0). The flag that told them apart held events up to the landmark (0.00 for 0.054). And censoring was learned only until the main outcome (-0.05 for 0).
A fourth showed that the history never said who lacked a measure (-0.12 for 0).

## Options

Only the last was built. The others were weighed on paper, so they have no numbers.

| Option | Why not |
|---|---|
| Two whole fits, one on the main outcome's patients and one on everyone | The main estimate would keep its very bits. But nearly every real study has controls, and each would pay twice in bytes, time and privacy |
| Fit on the main outcome's patients, and treat the rest as a late site | A small hospital has ten such patients, and a prior outcome is often their strongest confounder. Its own fit cannot learn that |
| Keep the landmark in the flag, and take it out of the further outcomes' weights again | Their outcome models read the flag too, through both scores. A doubly robust score with a mediator in its outcome model is biased even with right weights |
| Fit the one score of censoring on all of follow-up | Loss after the main outcome often has other causes. Adding an outcome would again change the main one's model |
| A lasso at each site for each further need | It costs no round and no privacy, but 200 small hospitals would each learn nothing |
| **More sparse models, on rows that do not overlap** | Chosen |

## What was built

- The treatment and censoring scores are fitted on those at risk of the main outcome, as in a study with no other.
- Those who had it by day 0 have their own model of treatment. The dense learner then gets three columns where it had one: the main score in those at risk, the same in the rest, and the rest's own score. The second is there because the rest may be too few to learn much, while their doctors mostly think alike.
- Each arm has a model of censoring after the main outcome, with delayed entry.
- A study of measures has a pair of models for each value, up to six pairs, and one pair for all its counts. The sixth serves all the values that are left, by their mean.
- They run in the same rounds. After the tally, any with too little information is dropped, so a study that needs none pays only for that round's longer answer.

A patient is in one model of treatment, and her time is split between the two of censoring. So a timed study tells no more of her than before. A study of measures has no censoring scores, and its first pair takes their place. Any further pairs share a quarter of that, and the budget charges 0.5 for it.

Patients whose main outcome came between day 0 and the landmark are in neither model of treatment. No covariate marks them. The main outcome treats them as any further outcome treats its prior cases: each site fits the chance of that in each arm, and corrects the propensity by Bayes's rule.

## What it costs

Two hospitals with 15,000 patients and 200 codes, of whom 7% had the main outcome before and a quarter have it later. Each figure is the mean of 12 draws of the noise.

| Study | Rounds | Kilobytes sent | Interval's width |
|---|---|---|---|
| One outcome | 16.2, as before | 1,390, as before | 0.0345, from 0.0346 |
| With a negative control | 17.2, from 16.0 | 1,870, from 1,460 | 0.0346, from 0.0344 |

The CPU time was the same. In six further draws, no further model was the last to settle. The models of later censoring ran there, though no outcome used them, so they now need 30% of the main models' information, and not 20%.

## A further outcome's own prior cases

The same fault has a mirror. If half had a *secondary* outcome before, and other codes swayed their treatment, the score suits neither half, and that outcome was 0.048 for 0. A shared model for each of 130 outcomes would cost too many bytes, and too much privacy.
So where over a tenth had it before, a site refits the score's flags on the rest, as far as they misfit beyond chance. That takes no round. Matching, strata and grace periods do without it.

| Mean of 4 draws, with the standard error | Without | With |
|---|---|---|
| 2 hospitals of 12,000 | 0.048; 0.009 | 0.009; 0.009 |
| 6 of 2,000 | 0.051; 0.013 | 0.029; 0.013 |
| A quarter had it before | -0.002; 0.007 | The same |
| Half had, and were prescribed for alike | -0.005; 0.009 | The same |

A prior in proportion to each flag's squared coefficient gave 0.041 in the first row. The lasso had shrunk most of them to a tenth of their size, so the prior held them there.

## Wrong guesses

- The first build read the days at risk as a column. Every test in one process passed. On real nodes the site's guard refused a column that the question does not name, the tally was lost three times, and the study **published with no history at all**: 0.144 for 0. The tests' world now puts that guard in front of its tables.
- Making the outcome unknown for all who are not at risk looked cleaner. But a term's mean square is taken over the outcome's rows, so the columns that tell the rest apart would have had none, and would have lost their place among the leading terms.

## What is left

- The dense models are still shared. They find products with the flag where the two groups differ, as the test shows for age, but the main estimate is not the same to the bit with and without further outcomes.
- Small hospitals keep over half of the bias from a further outcome's own prior cases.
