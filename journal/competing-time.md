# When did the competing event happen?

## The problem

`competing` was a flag with no time. Release 0.6.0 dated it by the main outcome's time, less 4% of the horizon for rounding.

| Script | Risk | Right | Cause |
|---|--:|--:|---|
| `later_death_competes_with_main` (W76) | 0.182 | 0.259 | The main outcome was followed for less long than deaths |
| `short_horizon_loses_competing_deaths` | 0.359 | 0.295 | 4% of a week is less than a day's rounding |

OMOP studies never had either fault. Their cohorts hold the day of death, and every outcome's follow-up ends on the same day.

## Options

These were weighed against the scripts and their controls. Only the last was built.

| Option | Why not |
|---|---|
| Require `competing_time` wherever outcomes have their own times | It refuses most sound studies of 0.6.0, among them both controls. Usually all outcomes end together |
| Date the death by the latest of the study's times | The headline would change when a secondary outcome is added, and a site's fault in one would spoil all. A secondary time that is the horizon for all who lack the event would turn every death into a loss |
| An optional `competing_time`, and a site asks for it where its rows show the need | Chosen |

Without the key, the main time dates the death, as the manual always said. Two kinds of row can break that: another outcome follows the patient for longer, or she had the main event first
and the other outcome often loses patients before death. The site counts the first and estimates the second, and asks if they pass 2% of its patients. That many would lower a risk by about 1% of itself.
The second kind was not on the list of faults. It is the same fault, and is large where the main outcome is common.

## Rounding

Even a dated death needs a tolerance, since one column may be in whole days and another from timestamps. The tolerance is now one step of the coarser column, where the step is the lower quartile of the gaps between its distinct values.
So it does not depend on the horizon or the unit. Counting decimal places would miss days over 365.25, and the least gap would let one odd row change every patient's ending.

A whole step is allowed, and not just less than one, since one column may round up and another down. The price is that a patient who is lost one step before her death counts as dead.

The short horizon's script now gives 0.294 for 0.295.

## Tests

`tests/scoring/test_at_risk.py`. The expected failure `test_a_death_does_not_compete_with_a_main_outcome_that_was_no_longer_followed` now asks for the refusal, and then for the same risk with the key.
