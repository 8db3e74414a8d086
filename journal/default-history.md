# What the history reads by default

## The problem

A drug that does nothing had a hazard ratio of about 2, with no warning, in two outside scripts. In `indication_coded_on_day_0` the confounder is first coded at the prescribing visit, and the windows ended on day -1.
In `confounder_is_an_observation` it lies in a table that the history did not read. The manual stated both limits, but a default should not need its manual.

## The choice

The history reads all seven domains that a policy allows. Day 0 is a third window, without drugs, procedures and devices. Both scripts pass on three seeds, as do their controls.

| Question | Choice | Why |
|---|---|---|
| Day 0 inside the other windows, as in OHDSI's tools, or apart? | Apart | A diagnosis at the prescribing visit means more than the same one last month, and a flag that announces the treatment then spoils only itself |
| What on day 0 may be the treatment? | Drugs, procedures and devices are left out | The injection, the infusion set and a drug that is always given with one arm would decide the arm, and leave no overlap |
| Values that were measured on day 0? | They are the latest | The creatinine on admission is what the doctor saw. A drug's blood level is the exception, and `history_balance` names it |
| May a visit leak the outcome? | Only its first day is read | Its length and its discharge come later |
| An outcome on day 0? | It is a flag like any other | That patient is out for that outcome, and for the others it may well be the indication |
| Does a listed `[0, 0]` leave out drugs too? | No. A listed window reads everything, so the default is "unset" and not a list | In 0.6.0 it adjusted for a second drug on day 0, and would have stopped in silence. The other mistake fails the check of overlap aloud |
| Numbers in `observation`? | Not among the common measurements | No such value left a hospital unasked before |

One leak cannot be seen: a hospital that dates all of a stay's diagnoses to its admission puts complications on day 0. The manual says what to set.

No upgrade lets more leave. The history reads only `omop.domains`, whose concepts were registered already, and barred concepts are left out of every table. The count's cells and each step's columns have the limits and noise that they had.

## A site that lacks the new tables

My first version treated it as one that lacks measurements: named, with an allowance from a broad guess. With a third of the patients at a site with no `device_exposure`, and devices that swayed nothing, the interval was 21% wider. Most real networks have such a site.

Now an optional domain counts only if a flag with a z over 4 may belong to it. The planner knows a flag's domain from the concepts that sites register, and takes a flag that nobody registered to be of any. So the allowance remains where smoking confounds and one site has no `observation`.
Many faint flags in such a domain are missed.

## What it costs

Mean widths of the risk difference. The README's study has four networks with two secrets each, and Eunomia has 24 secrets, or 64 with the long window. These include [the changes for small studies](small-omop-studies.md).

| Study | Windows | 0.6.0 | Now |
|---|---|--:|--:|
| The README's | 0.6.0's | 0.0225 | 0.0224 |
| | The new default | | 0.0229 |
| Eunomia | 0.6.0's | 0.0661 | 0.0658 |
| | OHDSI's, for the overlap | 0.0680 | 0.0672 |
| | With all earlier time | 0.0712 | 0.0719 |
| | The new default | | 0.0753 |

Day 0 takes Eunomia's hazard ratio from 1.30 to 1.22, where exact weights for its one known confounder give 1.18. With the long window, about one secret in 50 fails the check of overlap and has a far wider interval, in both releases.
One of my first 24 did, which made that row look 8% wider.

## Tests

`tests/data/omop/test_default_history.py`. Three tests stated the old rule, and now state the new one as exactly: `test_day_0_and_the_arms_are_not_covariates` (renamed), `test_barred_concepts_and_other_domains_leave_no_trace`, whose first patient bleeds on day 0, and `plain.py`.
A policy in `test_a_site_that_cannot_see_a_confounder_is_named_and_allowed_for` now allows visits, so that measurements are still all that the site lacks.
