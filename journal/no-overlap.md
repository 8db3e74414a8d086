# A reversed sign, and patients whom one arm lacks

## The sign

Half of the patients were never treated and never ill, and release 0.2.0 gave +0.27 for -0.05. Both models had fitted well. The
[bend](nuisance-fit.md#the-ends-of-the-link) then made each predictor level below the point where one event was expected. In a smooth
tail that point has a handful of rows beneath it. But a cluster with no events expects under one in all, so the point lay in the next
cluster, and 16,000 rows with no risk were given that cluster's.

The floor now stands where *the rows beneath it* would expect two events. So it can add no more than that, whatever the shape, and in a
smooth tail it is nearly the old one. Two guards cover what we have not thought of: the refitted slopes are dropped if they cost
more than 4 in log likelihood, and a model that loses to a constant on held-out rows, by three standard errors, is replaced by it. The
margin matters: on 100 rows a sound model often loses by chance, and a constant adjusts for nothing.

## No overlap

With 30% of patients never treated, and harmed if they were, the headline was -0.04 and excluded zero, for a truth of +0.008.

| Option | For | Against |
|---|---|---|
| Drop those patients, as trimming does | A narrow interval | The population then depends on a fitted rule, differs by site and has no description. Every count, subgroup and coverage rule must follow it, and `predict` would answer for patients whom it never saw |
| Allow for the part of every weight that is clipped | Continuous, with no search | By our arithmetic, not by a run: a smooth propensity with a logit's spread of 2 clips about 1% of a 10,000-row site, which would widen a network's interval severalfold for no bias |
| **Manski's bound, for the patients found to be barred** | The headline keeps its meaning. The bound is a sum over rows, so subgroups, sites and curves each get their own | The interval is very wide, as it must be. The overlap population's is the narrow one |

Only the last was built. The search is the hard part, since any smooth tail holds a stretch with nobody treated. What marks a rule is the
cliff. Past a smooth tail's empty stretch, as many patients again hold about 2.5 times one treated patient's worth, so 16 of them come by
chance (2.5 / 3.5)^16 = 0.5% of the time, and the stretch is then short. Past a rule there are hundreds. Running the same test along
the fitted propensity finds combinations, with no search of its own. A site of 100 rows can show no cliff, so there the pooled model is
believed if it all but closes an arm to 15% of patients.

Our first version counted rows. A patient with four rows, all untreated, then made a cliff of a smooth tail; the test of repeated
patients caught it. It also looked as far past the stretch as the stretch was long, and believed the model at 5%. In `poor-overlap` a
third of a site can lie in a smooth tail, so the look reached the middle of the cohort, and intervals were 2.4 times the oracle's
width where they had been 1.3. The look now ends where 100 of the arm would usually be.

## Measured

504 seeded worlds, made as in `tests/whole_studies/test_small_worlds.py`: a third with clusters of risk, a third with propensities of
0 and 1 too, and a third with one of seven barring rules. Each cell is the headline's coverage in 21 worlds.

| Sites | Clusters | With separation | Barring rules | Clusters' width over 1.96 standard errors |
|---|---|---|---|---|
| 10 of 100 rows | **0.76** | **0.67** | **0.62** | 1.02 |
| 6 of 300 | 1.00 | 1.00 | 0.90 | 1.19 |
| 5 of 1,000 | 1.00 | 1.00 | 1.00 | 1.11 |
| 1 of 2,000 | 0.95 | 1.00 | 1.00 | 1.08 |
| 3 of 2,500 | 0.90 | 1.00 | 1.00 | 1.06 |
| 2 of 9,000 | 0.95 | 1.00 | 1.00 | 1.07 |
| 1 of 30,000 | 0.95 | 1.00 | 1.00 | 1.02 |
| 60,000 and 20,000 | 1.00 | 1.00 | 1.00 | 1.01 |

**The first row is a miss.** These worlds are pure interactions, and no site of 100 rows may search for terms or send them. With one strong flag
or one strong number, such networks covered in 9 or 10 draws of 10.
