# One folder for each design, and outcomes that are values

Where does a design's code live, so that the next one need not touch the statistics?

## The problem

Proxies were spread over the study's model, the messages, the planner, the site, the combiner and the report, and the statistics asked `is_omop` wherever they meant something narrower.

## The choice

A design is a folder under `designs/`, with a module for each layer that it changes. The modules beside the folders are the default design and the base classes. [The manual](../docs/adding-a-design.md) lists them.

- **Parts are loaded by name, when first needed.** One class for a whole design was rejected: a coordinator would have imported the code that reads rows. The import contracts name the parts by wildcard.
- **The seam has only what three designs needed.** Proxies replace the score, matching the weights, and a grace period the rows. Each hook came with the design that needed it.
- **`Question.intake`** says what the statistics may know of a table's origin: whether hospitals mapped it, whether it has histories, and whether prior outcomes are dropped. `is_omop` is left in the planner's first round, the dry run and provenance, which do read OMOP facts.

The move left `tests/fixtures/rounds.json` as it was.

What does not fit in a folder is what a design needs from OMOP tables. A grace period changes which records are prior and which windows are read, so `study/omop` and `data/omop/choices.py` know of it.

## Measures

A measure is a lookback that reads days after day 0, so it shares the lookbacks' queries, units, doubts and bars. The study is then an ordinary continuous or binary one, which is why proxies came to OMOP tables with no further statistics.
The sets that proxies read are left out of the history, since adjusting for a proxy would undo it.

The model of having a value sees the history only through the scores for the treatment and the outcome, and the number of concepts. A code that predicts testing and nothing else is not weighted for. That biases nothing unless it also predicts the value.

[Matching](matching.md) and [grace periods](grace-periods.md) have their own entries.
