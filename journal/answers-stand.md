# An answer that was given stands

In 0.6.0 a site that missed one planning round could void everyone's answers to Score. In an OMOP study, 5% of an arm was enough, since no site could adapt the model of histories.
The study then needed every site again, and by then others were down. In the OMOP hour in virtual time, 24 of 40 studies were planned again, up to five times, and the slowest 5% waited 2,556 s beyond their rule.
Nothing limited the plans, so [one study never ended](bugs/short-courses-replan-for-ever.md).

## A late site's own steps

Just dropping the rule is not safe. These are 12 draws of the outside OMOP world, with eight outcomes each. Cells give the mean move from the estimate of the whole plan, on the same draw, in its standard errors. They are good to about 0.05.

| The late site | 15% late | 50% late |
|---|--:|--:|
| Only applies the shared score | +0.24 | +0.78 |
| Refits the shared model's flags, and any with a z over 3.5. The prior has three times the shared fit's information | +0.20 | +0.43 |
| The same, with the shared fit's information | +0.04 | +0.27 |
| The same, with 0.3 of it | -0.05 | +0.18 |
| Refits every flag, with the shared fit's information | -0.11 | +0.06 |
| Refits the shared model's flags, and any that pass the lasso's penalty scaled to the site's size, with half of the information | -0.19 | +0.07 |
| **The same, with the shared fit's information** | **-0.09** | **+0.07** |

I had expected the bias to come from fitting on fewer patients. That would give 8% more of it at 15% late, which is far too little.
A site that was fitted has its own chance imbalances in the score, and that offsets most of the lasso's shrinkage. A late site has none of that.
With the shared fit as its prior, each of its patients has about the leverage that she would have had in the shared fit.

That still overshot at 15%, since the prior takes flags to be unrelated and most repeat a parent or another window. So its information is now multiplied by twice the fitted sites' share of the whole.
On 16 draws, after the other changes of this release, that gave +0.04 and +0.08 in place of -0.06 and +0.13. Three times the share gave +0.10 and +0.12, and no steps +0.30 and +0.74.

At first a code that the network had never seen needed a z of 3.5. Where a late site with 43% of the patients had 200 codes of its own, each with a z near 2, the estimate was 0.052 for a true 0, and 0.016 with the whole plan. With the same penalty for every flag it is 0.014.

The Score request names the sites that answered every sparse round, so an answer is still a function of the request and the rows alone.

## Room in the Score plan

A subgroup's limit on weights grows as the root of its planned rows, and an outcome's as the root of its events. 0.6.0 planned again when either count was a quarter higher than planned: in 12 of 12 draws of the outside world, whose late site has four times the others' share of the old.

The plan now has room for absent sites with five times the others' share, up to twice the planned count. At the most, noise rises from 0.2 of the sampling error to 0.28, which widens those intervals by 2%. The headline has no such room, and a plan that heard every site has none.
A subgroup is a misfit only if its rows call for a limit that is 12% above the plan's, which is what a quarter more rows called for before. In a small study the limit does not depend on the rows at all.

I did not use the standing profiles for this. They bound a subgroup in the whole table, not in the cohort, and an OMOP site registers nothing of either.
An absent OMOP site was taken to be of the mean size. It is now sized by its registered people.

## Checked on fresh draws

`python -m benchmarks.accuracy.late` discards no plan, so these are the figures with no second chance. The whole plan is what 0.6.0 gave such a study, by planning again.
Moves and biases are in the whole plan's standard errors. The OMOP draws are ones that I had not tuned on.

| World, draws | Late | Move | Bias; the whole plan's | Cover; the whole plan's | Width | Draws with a misfit |
|---|--:|--:|--:|--:|--:|---|
| Outside OMOP, 24 | 15% | -0.05 | -0.12; -0.07 | 97%; 97% | 1.03 | 10, `subgroups` |
| | 50% | 0.05 | -0.02; -0.07 | 96%; 97% | 1.07 | 24, `size` |
| The same with a sixth of the patients, 24 | 15% | 0.04 | 0.50; 0.46 | 91%; 93% | 1.03 | 23, `subgroups` |
| | 50% | -0.04 | 0.42; 0.46 | 92%; 93% | 1.07 | 24, mostly `size` |
| The same on treatment, 12 | 15% | 0.03 | -0.08; -0.11 | 93%; 93% | 1.02 | 12, `subgroups` |
| | 50% | 0.06 | -0.05; -0.11 | 97%; 93% | 1.10 | 12, `size` |
| Synthetic OMOP, 40 sites, 2 | 8% | 0.05 | 0.22; 0.16 | 93%; 91% | 1.02 | 0 |
| Flat, where the late site has a rule and a ward of its own, 12 | 15% | 0.04 | 0.12; 0.08 | 100%; 100% | 1.00 | 0 |
| | 40% | -0.07 | 0.06; 0.12 | 92%; 92% | 1.02 | 0 |
| Flat `meridian`, 4 | 13% | 0.06 | -0.51; -0.57 | 98%; 96% | 1.04 | 0 |

Moves are good to 0.03 to 0.06, but for the row of two draws. Intervals are 2 to 4% wider at 15% late in the OMOP worlds, and up to 10% at half, which is more than the room explains. I did not find the rest.

The outside world's late site still causes a new plan, since it treats far more of its old patients. The controls' usual weight in that subgroup is then a quarter higher, which room for more rows does not cover.
With no new plan the subgroup moved by 0.04 (give or take 0.08) in 8 draws, and by 0.17 (0.14) in 16 small ones. That is too little evidence to loosen the rule.

Two of [the six scripts](bugs/late-centre-skews-effect-on-treated.md) were at hand, and pass on three seeds with their controls. `test_misfits.py` has the bounds, follow-up and units of three others, and the flat world above stands for the secondary outcome's.

## One way to plan again

0.6.0 had four routes: a second plan for a quarter of the patients, the way back from that to the first answers, a discarded plan, and a revision. The first two are gone, with the file of envelopes that the way back needed.
A late site with up to half of the patients is now judged only by the misfits. A study that has one goes back to the queue, and `begin` opens its next plan as it did its first. So new plans keep to `running_studies` too.

| A misfit is found, and | Then |
|---|---|
| The rule can spare the late sites, and `wait_s` is over | The others' answers are published first. The new plan is the next version's |
| There have been under three plans for this version | A new plan. The third waits in every round for each site that the rule needs |
| There have been three | The version goes without those sites if it can. Otherwise the study ends, and names them |

So sites that take turns to be down cannot fail a study, and only a site that declines a round of every plan can.
I first tried to tell such a study by its repeating a plan. A count is simpler, and bounds every other cause too.

## Tests that went

| Test | Its successor |
|---|---|
| Four in `test_replanning.py`, of going back to a first plan, and `test_a_study_is_planned_again_for_a_site_that_matters_and_is_back_in_time` | They went with that code. `test_the_others_are_not_asked_again_for_a_large_late_site_that_the_plan_suits` has the same faults, and needs the same result sooner |
| `test_a_study_is_planned_again_only_if_there_is_time` | `test_a_large_site_that_returns_before_wait_s_is_in_the_first_version` |
| `test_a_study_returns_to_a_first_plan_whose_sites_have_gone` | `test_sealed_answers_stand_though_their_site_has_gone` |
| `test_a_first_plan_that_has_published_can_be_totalled_again`, and the outside script `first_plan_loses_envelopes`, which needs a second plan to begin | `test_a_version_with_a_site_that_answered_only_score_and_left_can_be_totalled_again` |
| `test_an_omop_site_whose_histories_were_not_fitted_is_a_misfit` | `tests/learner/sparse/test_own_steps.py` |
| The cases `subgroups` and `events` in `test_misfits.py` have a late site that is further from the others | Their old worlds are now in `test_the_plan_has_room_for_a_late_site_with_several_times_the_old_or_the_bleeds`, which checks the figures |
| `tests/data/omop/test_faults.py` got one digest by planning again when a restarted site missed a round | The same faults and digest, with sites so sized that no round can close until all are back. It also checks that none missed one |
