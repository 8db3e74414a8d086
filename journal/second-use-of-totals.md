# A second use of estimates from totals

A model tested the product as a new analyst would, from the manual alone and without sight of the source or its tests. It wrote its own
worlds with both potential outcomes, and compared each figure with the truth, and most risks with pooled inverse weighting.
The headline held in nearly every world. Most of the wrong answers were in other figures of survival studies, and came from censoring.

The code changed during the work. The faults were measured at commits up to `0352f98e`, and may since have been fixed. The scripts were not kept.

## The worlds

The first has eight hospitals, from 40 rows to two fifths of the network. They differ in age, sickness, prescribing, baseline risk and loss to follow-up.
Event times are Weibull, death competes, and the horizon is 365 days. The second has 4 to 120 hospitals and no effect on anything.
Bias was sought in draws of 100,000 to 500,000 rows. Coverage was checked in 20 to 25 small draws, which cannot tell 90% from 95%.

## Wrong answers

| Fault | World | Size |
|---|---|---|
| Censoring at one tied time biases the figures that rest on weights alone | No effect, on treatment, 400,000 rows. About 70% of the treated and 30% of controls stop on day 30, the sick more often | The hazard ratio was 0.914 (0.895 to 0.934), where a pooled Cox model with the true weights gave 1.007. The restricted mean was 8.4 days (6.9 to 9.8), and a secondary outcome -0.018. With milder stopping, the restricted mean missed in 5 of 5 draws |
| So does a coarse unit of time | No effect, time in months, and the treated lost twice as fast | The hazard ratio averaged 1.031 and missed in 5 of 5. Pooled Cox gave 1.001. Over days 0 to 7 it was 1.10 (1.08 to 1.13) |
| `predict` and the modifiers' curves are shifted, and contradict the headline | No effect, 500,000 rows, and heavy censoring that differs by arm | The headline was 0.001 (-0.004 to 0.006). Patients with and without diabetes both had -0.010, in intervals that excluded zero |
| A site with short follow-up biases the arms | A risky site with 22% of the rows follows for 90 days. The hazard rises with the same shape everywhere | A risk of 0.154 was given as 0.143 (0.142 to 0.145), and a risk ratio of 0.788 as 0.769 (0.757 to 0.781) |
| The adjusted rate ratio is confounded by site | No effect and a falling hazard. That site seldom treats, and cuts both arms short | 0.88 (0.86 to 0.90), beside a hazard ratio of 0.98 |
| Sites' rate ratios contradict the network's | No effect, a falling hazard, and the treated stop sooner | The three largest sites had 1.47, 1.35 and 1.24, and the network 1.03. The manual warns of this bias, but the result does not |
| A `stop` column that is blank throughout one site raises no warning | That site has 22% of the rows | A risk of 0.167 was given as 0.187 (0.179 to 0.196) |
| Late points of the curve miss | No effect, staggered entry, and a drug that is adopted late | At worst 0.082 (0.030 to 0.133) on day 292, and then 0.000 on day 365. It missed in 2 of 5 |
| The headline is biased when very few stay on treatment | No effect, and about 2% of an arm reach the horizon | 0.009 and 0.010, each ±0.006. A warning does ask for an earlier horizon |
| `predict --site` is too narrow for a patient who is unusual there | A 78-year-old at a young, risky hospital | -0.103 was given as -0.078 (-0.091 to -0.065). The manual lists the cause among its limits |

## Refusals and the manual

- Repeated admissions with an uncommon timed event were taken for pieces of one follow-up. Sites with 93% of the patients were refused.
  `95608c0e` fixed that, and both worlds then ran.
- One site's costs in cents also got a sound, cheap site refused for its units.
- Among 120 small sites, a sound one was refused for a reversed outcome or control in 2 of 9 studies.
- A study now fails its default coverage rule if a site with 22% of the rows lacks a strong confounder. The message gives the true cause.
- A miscoded secondary outcome takes its site out of the main outcome too.
- A subgroup that is defined by a secondary outcome gets an estimate and no warning.
- `results.md` said that a new study has method 4. It has method 5.

## What held

- The headline, arms, ratios and subgroups of binary, continuous, skewed and survival outcomes, with missing outcomes, repeated admissions or rare events.
- `trim`, `att` and `overlap`. Without `trim`, numbers at risk were within about 15 of the count.
- Hazard ratios of subgroups and sites, where censoring was spread over time. The main outcome's calibrated ratios covered under a hidden confounder,
  and a secondary outcome's just missed, in one draw.
- Continuous proxies, even on scales that differ by site. Binary proxies of a continuous confounder left a bias of about 5% of the effect, as theory allows.
- Confounding by 400 diagnoses, by informative blanks, by the year of adoption, and by 120 small sites.
- Swapped or constant outcomes, other units and codes for unknown were all caught. With a reversed treatment or a site that truly differs, the headline's interval covered.
- Three studies of `synth omop` on three replicas covered the true effect and hazard ratio.
- `up`, `dry-run`, `submit`, `export`, `audit`, `predict`, `report`, the frames, and a screen of four arms with its heat map and table. Nothing crashed.
  Reports and plots were made but not looked at.
