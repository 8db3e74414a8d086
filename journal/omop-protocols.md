# Which public protocols can be written

## The problem

A reading of 20 public multi-site protocols found that none ran in release 0.4.0. With cohorts from OMOP tables, hazard ratios and follow-up on treatment in place, we
expected most to fit. Writing each one out showed otherwise: every one of the 16 files below needs at least one construct that did not exist.

## How they were judged

A protocol **fits** if the file states its day 0, arms, eligibility, main outcome, time at risk and effect measure. These differences are allowed everywhere:

- Weighting replaces matching or stratification: `overlap` for one-to-one, `att` for variable ratios, `ate` for strata.
- The large-scale model replaces the protocol's own covariates. Race, deprivation and region are not read.
- Open-ended follow-up gets a horizon, and there is no last calendar date of follow-up but the data's.
- A file has one pair of drugs and a few of the outcomes. The limits admit the rest.

**The verdicts are model-labelled, and the sources were read only in part.** "Read" says what was opened for this page. All other details, such as gaps and washouts in days, are from memory, so
the files show that the rules can be stated, and are not replications. Their ids are placeholders. The 13 files have since been rewritten, in `examples/protocols/published/`, and the manual has today's verdicts. A test parsed them, and ran the three in `examples/protocols/`.

| | Protocol | Read | Verdict | New constructs | What else is approximated |
|---|---|---|---|---|---|
| 1 | LEGEND-T2DM | Its cohorts, as 5 describes them | Fits | `during`, `days`, `censor_at` | Metformin's and insulin's days are totals, not one era's length |
| 2 | Ticagrelor | Abstract; concept sets | Fits | `during`, `death`, outcome washout | The arm is the drug that covers the day of the PCI. A revascularisation needs no gap from the first |
| 3 | Ranitidine | Abstract; analysis settings | Fits; an example | Landmark, `days`, `death` | The 30 days of use are counted over the first year. No restriction to the dates on which both drugs were in use, but by `study_period` |
| 4 | Hydroxychloroquine | | Fits | `during`, `death` | Its first pair. Cardiovascular death is "death during a stay" at best. The self-controlled part is out of scope |
| 5 | Semaglutide and NAION | Protocol | **In part** | `days`, `censor_at` | The outcome's date cannot be moved back to an earlier sign, and the specific definition needs a second code within 90 days |
| 6 | Anti-VEGF | Protocol | Fits | Landmark, `days`, `censor_at` | It uses the protocol's loosest "three monthly injections", three in 24 weeks, and risk starts after those weeks. The outcome is a code list |
| 7 | Sentinel, apixaban | | Fits | Both washouts, `during`, `censor_at` | Any inpatient diagnosis counts, not only the principal one. Early refills are not stockpiled |
| 8 | Mini-Sentinel, angioedema | Abstract | Fits; an example | Both washouts, `censor_at` | No stockpiling |
| 9 | RCT-DUPLICATE | | **In part** | Both washouts, `during`, `death`, `censor_at` | One trial of 32 was written, and it fits |
| 10 | Vaccine Safety Datalink | | No | | Weekly risk intervals |
| 11 | PCORnet, bariatric surgery | | No | | The main outcome is a later weight |
| 12 | N3C, Paxlovid | Abstract; protocol table | Fits | `results`, both washouts, `study_day` | A day-5 landmark leaves out earlier admissions, which the paper's 28 days include. A risk ratio replaces the odds ratio |
| 13 | N3C, long COVID | Abstract | No | | Sequential trials |
| 14 | TriNetX, semaglutide | | Fits | `death` | |
| 15 | OpenSAFELY, two vaccines | | Fits | `results`, `during`, outcome washout, `study_day` | Occupation must be a record |
| 16 | OpenSAFELY, boosters | | No | | Sequential trials |
| 17 | OpenSAFELY, antivirals | | Fits | `results`, `during`, `death`, `days`, both washouts | Any death counts, since its cause is not read |
| 18 | STOP-COVID | | Fits; an example | `death`, `during`, washout, `study_day` | Intensive care must be a visit or another record, since `visit_detail` is not read |
| 19 | Fludrocortisone | Abstract | Fits | `during`, `death`, washout | Discharge to a hospice must be a record. Deaths on day 0 are left out, and a later stay within the horizon counts too |
| 20 | Veterans' vaccines | | Fits | `results`, `study_day` | The population is the network's, and each site's `effect` stands for a target site's |

So 14 fit, 2 fit in part, and 4 do not. Three of the 14 (12, 17 and 19) change which events count, and one (6) when risk starts. A reader who allows none of that would count 10.

## The constructs

| Construct | Protocols that use it |
|---|---|
| `during` | 10, counting 20's secondary outcome |
| `death` | 8 |
| `washout_days` | 7 |
| `outcome_washout_days` | 7 |
| `censor_at` | 6 |
| `take = "days"` | 6 |
| `study_day` | 5 |
| `results` | 4 |
| A landmark for new users, which a lookback in `cohort` may reach | 2 |

Criteria that include day 0 needed nothing: a lookback's window may end there.

**Rules belong to a concept set, and not to an outcome.** We first meant to add a section of outcomes with a kind of visit. On the set, `during` serves arms and criteria too, and since it names any
set it gave two designs for nothing: a PCI during ticagrelor, and hydrocortisone during norepinephrine. It added no section to a question, a series or a screen.

**Our first `during` applied to death too.** That could not say "admitted with it, or dead", the commonest composite. Hence `death = true` and `death = "during"`.

**A competing event other than death was left out.** None of the 16 needed one. `censor_at` gives the same cause-specific hazard ratio.

**A washout runs from the last covered day.** Counted from the last start, a long supply could cover the new day 0, and its era would begin before it.
A later start is tried only for the study period and prior observation, since the compiled table must not depend on `cohort`. Sentinel would also try one after a failed exclusion.

The sets that need more than a concept and a date are read once for the whole database, in the scan that finds the arms (`matches.py`). A study without them runs no further scan.
The plain implementation has every rule, and agrees on 12 random databases with all of them on.

## Open

The privacy budget matches two outcomes by their own concepts, and not by their `during` or `censor_at` sets. Matching on those would count 80 inpatient outcomes as one that was asked 80 times.
