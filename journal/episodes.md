# Episodes: one algebra for a study file's keys and for ATLAS

## The problem

Of 30 real ATLAS cohort definitions none imported, and 14 could not be rewritten by hand. A set could not be defined by a value, a length or a related record.
Each such key had to be taught to 15 files, since the policy, the budget and the account of records each knew about `during` by name.

## The design

A definition is a chain of criteria. Each gives its check, its SQL, its words and its *reads*: the sets, days and fields that it looks at. The keys of a concept set make a chain, and so does an ATLAS definition.
`with`, `without`, `during`, ATLAS's correlated criteria and its kind of visit are all one criterion, `Related`. `gap_days`, collapsing and continuous exposure are all `Merge`.
`stockpile` was added last, as a trial of the seam. It took one class, one key and one line of the form, and nothing in the policy, the budget or the account.

| Choice | Other way | Why |
|---|---|---|
| Each list of concepts in a definition becomes a hidden set | Keep the lists inside the criteria | Bars, the census, outages and the budget's links then work unchanged. Summaries still have one row for each set that the analyst wrote |
| A doubt is weighed against the records of the set that it is about | Against the derived set's patients | If 1% of patients have a low value and 1% have an odd unit, the second way says that half may be lost, and a sound site sits out |
| ATLAS reads concepts as they are stored, and the site's own eras | Map retired concepts, and derive eras | Either would be an approximation. What it misses is counted as `unread records`, which only warns, since the analyst cannot settle it and ATLAS misses it too |
| A codeset's members take in what its codes map to | Judge bars on its own ids | A list of ICD codes would pass a bar on their standard concept, and the budget would not link them |
| An entry's treatment that looks ahead must start early enough to be known by the landmark | Refuse it | It could start on the landmark day, so no landmark would ever reach far enough |
| Filters are SQL predicates, and DuckDB unnests them | Sorted arrays in NumPy | Groups are then a sum of booleans, and DuckDB spills within the site's memory |

These were weighed by reasoning, and only the first column was built. The legacy keys went through the new code unchanged: no test of them changed but one message.

## Against OHDSI's programs

`benchmarks/atlas` makes 400 patients for each definition, on and beside its edges. The Phenotype Library 3.37.0 has 1,104 definitions, and the copy that was used lacked the JSON of four. It also ships the SQL that Circe made, which is a second reference.

| Run | Translated | Same as Circe's SQL | Same as circepy 0.3.0 |
|---|--:|--:|--:|
| The library, first try | 1,087 of 1,100 | 1,077 | 1,076 |
| The library, after the fixes below, on new tables | 1,089 | 1,089 | 1,088 |
| 400 random definitions, and 201 of six OHDSI studies | 601 | No such SQL | 585, of which 112 are empty. It failed on the other 16 |

In 9 of the 1,089, both sides are empty. The median definition has 343 episodes.

| Difference | Cause |
|---|---|
| 2 definitions | Ours: a criterion with no concept set found nothing. No hand-written test had one |
| 8 | Circe orders a later limit by date alone, so the database chooses among one day's events. The comparison now adds the event's id there |
| 1, against circepy alone | It ignores "first in history" for devices. Circe does not |
| Random definitions with an era's gap days | Circe compares them with the era's *length*, and circepy copies that on purpose. They are now refused |
| A random one with a period and an era on one day | Ours: periods had no id with which to break the tie |

The 11 that are refused use specimens (6), a provider's specialty (2), a dose era, a visit's detail and a user-defined period.
Circe double-counts nested criteria where observation periods overlap. That is not copied, and the generated periods only touch.

The six OHDSI studies among the 20 protocols have about 200 definitions. One is refused for a cause of death, one template for race, and 18 that R saved with each number in a list, which ATLAS does not export.
LEGEND's arms were first refused for looking at day 1: "no insulin era of over 30 days that starts by day -30". Its next rule forbids any era from day -30, so the translation now narrows the first by a day, which gives the same episodes.

## Cost

The aim was at most twice a plain study, with 20 definitions as outcomes. "Any" are drawn from the library, and "hard" from those that name five or more events. These are single runs, in core-seconds, on a shared machine.

| Change | Hospital | Compiling: plain | Any | Hard |
|---|---|--:|--:|--:|
| First version | 430,000 people, a cohort of 70,000 | 1.9 | 3.5 | 6.3 and 9.9 |
| A join in place of `(place, unit) IN (...)`, which DuckDB ran as a nested loop | The same | | | 8.5 to 7.2 |
| The same code | 670,000 people with 300 events each, a cohort of 34,000 | 2.6 | 7.7 | 28.0 |
| Judge outcomes only for the exposed and a sample | The same | | 5.1 | 8.2 |

The whole database had been read only to tell whether a site records the outcome at all. A sample tells that too, with its own denominator. Scaling the sample's count up was rejected, since one patient would then move it by more than its noise hides.

At small sites the cost was elsewhere. A study of 20 hard definitions is 57 kB, and its tree was converted, hashed and analysed about 1,000 times. Keeping each translation as JSON text, and its reads in a cache, took the rounds from 2.7 to 1.2 core-seconds, as for plain sets.

Giving each source its 21 columns explicitly, in place of a union with an empty table, gained nothing: 1.17 against 1.15 s for the queries, over three alternating runs. It is [kept as a patch](paths/criteria-with-explicit-columns.patch).

These are whole studies, from compiling to the estimate, as ratios to the plain study that ran just before each. Each cell has three draws of the definitions.

| Hospital | Any | Hard |
|---|---|---|
| 670,000 people, a cohort of 34,000 | 1.42, 1.32, 1.57 | 1.61, **2.04**, 1.95 |
| A cohort of 1,900 | 1.11, 1.13, 1.39 | 1.94, 1.79, 1.71 |
| Eight small ones, through `fedeffect run`, with one draw run again | 1.30, 1.04, 1.30 | 1.88, **2.07** |

What is left is DuckDB's planning, at about 50 ms for a hard definition, and one more scan of each table that is read.

## What went wrong

- My first cost benchmark drew no definitions at all, and reported a ratio of 1. It now prints its outcomes and their people.
- DuckDB 1.5.0 cannot index the least of an unnamed struct of three, so every `gap_days` failed on the lowest allowed version. `.ci/lowest` now runs these tests.

## Open

- Sets that are written with keys, such as `with` on all outpatient visits, are still read in the whole database.
- `min_days` on a joined era can be completed by a refill up to `gap_days` after the landmark. The manual says so.
- Race, a cause of death and a visit's destination are not read. Each needs a key in the hospital's policy first.
