# Bars are applied where the store gives out records

**The problem.** Release 0.7.0 checked a study's words against the bars, field by field, and five readers each left out barred records in their own way. A tester found seven ways round that in an hour: [the bug](bugs/barred-records-were-read.md).
Reading the rest found more. Barred records set the end of open observation periods, hid or showed outages, and counted among a table's mapped records. A registration left out a concept only if some patient had its barred descendant.

## The options

| Option | For | Against |
|---|---|---|
| Mend each check | Small | The next field is forgotten too |
| Leave barred records out when loading | Even the figures of loading would not see them | A changed policy must bind at once, and a load takes hours. A bar that is lifted needs the source again |
| **Leave them out in `Tables.each`** | Every reading passes there. Five other filters go | A few figures are worked out when loading |

The last was built. A study that names a barred concept is still declined, so that no outcome is empty in silence. That check is now only a courtesy: a gap in it leaks nothing.

## What is barred

- A code is barred if it maps to a barred concept, or has one as its value. The loader now keeps `Maps to value`.
- A record goes if its concept, its stored code or its source code is barred. That is decided once for each of a table's codes, and costs nothing a row.
- A code for two diseases keeps its record of the other. To drop that too would lower an open outcome in silence.
- A record also goes if its result, unit, type or status is barred. Blanking the result was the other way, but "history of" with a blank value would still mark those patients. Such a column is read only in pages whose own list of values has a barred one.
- A sex, race, destination or cause of death is blanked. To drop the patient, the stay or the death would bias every study.
- A hospital's own drug eras cannot be taken apart, so a definition is declined if an era's ingredient has a barred product.

## The cost

One cohort of 100,000 people was compiled four times on busy cores. With a bar the median was 1.46 s, and 1.27 s on 0.7.0. With none it was 1.41 s, and 1.40 s.
That vocabulary is tiny. A site with bars now searches `concept_relationship` once for each cohort, which was not timed on a real one.

## What is left

Figures that are worked out when loading still count barred records: whether a table has any row, the date that it writes for unknown, whether an end date is unreadable, the people with unplaced concepts, and which kinds of visit last a night. None is of one concept that a study could choose.

The store's rules were not raised, since that would make every hospital load again before it could answer. Until a refresh, a source code that has a barred value is kept out only where the record holds that value.
