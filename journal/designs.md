# One folder for each design, and outcomes that are values

Where does a design's code live, so that the next one need not touch the statistics?

## The problem

Proxies were spread over the study's model, the messages, the planner, the site, the combiner and the report, and the statistics asked `is_omop` wherever they meant something narrower.

## The choice

A design is a folder under `designs/`, with a module for each layer that it changes. The modules beside the folders are the default design and the base classes. [The manual](../docs/adding-a-design.md) lists them.

- **Parts are loaded by name, when first needed.** One class for a whole design was rejected: a coordinator would have imported the code that reads rows. The import contracts name the parts by wildcard.
- **The seam has only what three designs needed.** Proxies replace the score, matching the weights, and a grace period the rows. Each hook came with the design that needed it.
- **`Question.intake`** says what the statistics may know of a table's origin: whether hospitals mapped it, whether it has histories, and whether prior outcomes are dropped. It also says whether summaries have provenance. `tests/designs/test_seams.py` keeps `is_omop` and the designs' names out of the statistics. `Header.bridging` still has a name of the proxies', and the planner and combiner still call OMOP's provenance directly.

The move left `tests/fixtures/rounds.json` as it was.

What does not fit in a folder is what a design needs from OMOP tables. A grace period changes which records are prior and which windows are read, so `study/omop` and `data/omop/choices.py` know of it.

## Race, care site, destinations, causes of death and the Charlson index

- **A policy names each field,** under `omop.fields`. Letting `any = ["*"]` or a domain allow them would let more leave after an upgrade.
- **A cohort has such a column only if its study reads it.** Compiling race for all would have changed every cohort's version, and so every study's noise.
- **A discharge is dated to the visit's last day.** As a filter on visits, it would have let an entry event look ahead.
- **The index is 17 ordinary concept sets and a formula,** so bars, the budget and the account of records apply with no code at a site. The cost is that a hospital which bars HIV declines it.
- **Blank causes and destinations count as `blank results`.** A new reason would have changed the shape of every summary.

Care sites were first stored in the order of their numbers, though labels must be in that of text. Tests with 4 sites passed, and the first try in a browser, with 30, was refused.

## Measures

A measure is a lookback that reads days after day 0, so it shares the lookbacks' queries, units, doubts and bars. The study is then an ordinary continuous or binary one, which is why proxies came to OMOP tables with no further statistics.
The sets that proxies read are left out of the history, since adjusting for a proxy would undo it.

The model of having a value sees the history only through the scores for the treatment and the outcome, and the number of concepts. A code that predicts testing and nothing else is not weighted for. That biases nothing unless it also predicts the value.

[Matching](matching.md) and [grace periods](grace-periods.md) have their own entries.
