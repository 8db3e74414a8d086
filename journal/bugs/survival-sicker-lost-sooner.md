# Risks were biased under constant hazards when the sick were lost sooner

Found by a model tester of the estimates. Script: `survival_sicker_lost_sooner`.

**How it showed.** With proportional, exponential hazards, 800,000 rows gave a treated risk of 0.2986 for 0.3105, 6.3 standard errors out.

**Cause.** The Cox models' indices were hazards worked out from the chances of each ending alone: the total is -log P(no ending). For the
sickest patients that chance is next to nothing, so it was floored at 0.02, and a covariate that raises both hazards vanished from both models.
Double robustness does not help when one mistake spoils both.

**Fix.** One more shared model, `lived`, predicts the share of the period that a patient is followed. A chance of an ending over that exposure is
the cause's hazard if it is constant, whatever the other causes do, and needs no floor that matters. The exposure's log is an index too.

**What failed.** I expected that to be all. A world that I wrote to check it, in which both hazards cross by severity, got *worse*: the old
indices had been wrong in a way that happened to help. So each fifth of the period now has its own slopes, drawn towards the whole period's, and
Newton's method runs to convergence. Tenths did no better than fifths, and had a standard error a fifth larger there.

Bias in the treated arm's risk, at 4 sites of 100,000, over 5 draws:

| World | 0.3.0 | Exposure alone | And slopes by fifths | By tenths |
|---|---|---|---|---|
| The sick lost sooner | -0.0165 | 0.0000 | -0.0003 | +0.0006 |
| The same, with Weibull times | -0.0037 | -0.0003 | -0.0014 | -0.0005 |
| Nearly all have the event | -0.0046 | +0.0002 | +0.0002 | 0.0000 |
| Both hazards cross | -0.0245 | -0.0609 | -0.0025 | -0.0027 |
| Calendar year as a covariate | -0.0414 | +0.0021 | +0.0031 | +0.0031 |

The fourth row is most of the recorded bug that nothing allows for the hazards' shape. The control arm there is still 0.004 low, about 2 of its standard errors.

**Test.** `test_both_risks_are_right_when_loss_depends_on_the_covariates` in `tests/scoring/test_follow_up_shapes.py`.

**Cost.** One more model in every survival study. The first world's standard error is 0.0041, where it was a false 0.0031.
