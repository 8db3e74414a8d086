# A plan must suit the patients that it scores

Planning goes on without a site that is down, and the site is then scored with what was planned for the others. [Six scripts](bugs/late-centre-skews-effect-on-treated.md) showed figures up to 22 standard errors off.
Each had another part of the plan at fault, and two were in later versions, which no second plan could reach.

## Options

Only the last was built. The others were judged from the code and the scripts.

| Option | Why not |
|---|---|
| Mend each part: count arms in the rule, take bounds from registrations, and so on | A registration does not tell a cohort's arms or its follow-up, and an OMOP site registers nothing of a cohort. Nothing mends a model of histories that 2,000 patients fitted |
| Widen each interval by the bias that is measured | The headline did that already, and was 13 times as wide in one script. Secondary outcomes, curves and a site's own effect have no measure of their bias |
| Always wait in planning for whomever Score will wait for | It breaks the promise that planning goes on, and does nothing for a later version |
| Plan again for every site that missed a round | It needs no thresholds. But among 40 sites some always miss one, so every version would cost a whole study, and every site's privacy budget again |
| **Compare the plan with what Score counted, and plan again if they differ** | Chosen |

Score counts again what the Census counted: arms, subgroups, events, patients beyond the bounds and patients at the horizon. So the comparison needs no new sum from any site.
It also reads the checks of balance and of the models, for differences that no count shows. A site cannot adapt the model of histories, so in an OMOP study 5% of an arm is enough.
The thresholds are judgements. A site's rule of its own is still left to [its own search](bugs/late-sites-confounding-not-learned.md).

A published study carries the new plan's pending stage inside its latest version's, as `revision`. Readers see only the version, and the rounds run on the code that runs any other.
Sites drop a study's table once it has published. Keeping every table for a week would cost disk in each study for the sake of a few, so a revision reads each site's present table.

## Trials

Four sites of 3,000 rows and a late one of 3,000, in the worlds of `tests/combining/test_misfits.py`:

| The late site | Draws | Plans discarded |
|---|--:|--:|
| Has most of the treated, of a subgroup, of an outcome's events, of the long stays or of the long follow-up, or alone stops short | 60 | 60 |
| Is like the others | 120 | 0 |

My first comparison of events took a subgroup's risk to be everyone's, and discarded 30 of 30 sound plans in one world.
In the simulator, with every late site taken for a misfit, 100 of 100 fault schedules kept the promises.

## Cost

A discarded plan costs the study's time and each site's privacy budget again, and the first version can come after `wait_s`.
A later version that needs a new plan waits for every site that has contributed. If one never returns, the study closes at its earlier version, and says why.
A later version may now answer another round than the one before, so `missed_planning` belongs to a version.
