# Accounting for every OMOP record

## The problem

Fifteen outside scripts each lost or misread records at a site of release 0.6.0, and most halved a risk with no word in the result. [The earlier design](seeing-and-counting.md) counted only
records that matched a set and were then dropped, with a query for each fault. It never looked at a record's own concept, nor at the records that a set nearly matched, and no value got the checks of a flat table's column.

## The design

| Step | File in `data/omop/` | What it does |
|---|---|---|
| Read | `standard.py` | `records_of` is the one call for events. It maps retired and source concepts, so sets, histories, bars, outages and the registered counts all see the same records |
| Sort | `matches.py`, `near.py` | Each record of a set, or near it, is used, set aside with a reason, or plainly not wanted. A reason passes through `during` |
| Count | `accounts.py` | One query, over the list of sets and days that a design reads, in each arm and in all. A missed record counts only if its patient has no other |
| Weigh | `accounts.py`, `study/omop/reasons.py` | One table gives each reason its words, its share, who settles it, and whether it stops a site |

Deaths and people (`people.py`) and unmapped quarters (`timeline.py`) have their own queries, and go through the same weighing.
Codes for unknown and filler dates are found by `dictionary/fillers.py`, and other scales by `Units.doubt`. Flat tables use both too.

## Choices

| Question | Options | Why |
|---|---|---|
| Where to map retired concepts | Add them to each set; map each record as it is read | Adding them to sets leaves the history, outages and bars wrong. A retired form of a barred concept was readable. Mapping needs each table's distinct codings, once for each store |
| A retired concept that maps to nothing | Sit out; warn | Nothing says which set it belonged to, and every real export has some. So it warns. But a site with no `concept_relationship` can simply load it, so that one sits out if a single such concept has a third as many people as the set |
| A destination, race or ethnicity that maps to nothing (P50) | Sit out; warn; new reasons of their own | It warns, as a retired concept does, under the reasons that such records and causes of death had. A vocabulary that is cut down to the events' concepts would otherwise stop a sound site. The usual concepts for other and unknown are not standard either, and are read as blank. A site with next to no usable destination still sits out |
| A steady share of concept 0 | Sit out from half; warn | Whole feeds of tests are often unmapped while the outcome is not. It warns from 20%, as before |
| Unmapped since a date | Censor those months; sit out | If next to all are unmapped, it is an outage, and the answer is right. If only some are, censoring would rest on the outcome's own rate. So the site sits out if mapped records fall as unmapped ones rise, and only warns if they do not, which is how a new feed looks |
| Other results | Count every other result; guess synonyms; go by names | Counting all refuses every test that has negatives. The same name, or the same standard concept, is the same result. For a yes or a no, a result that says the same or has an unknown meaning is the analyst's to settle. Categories, such as smoking, only warn |
| Other kinds of visit | A fixed list; the data | In the MIMIC-IV demo, kinds 8870, 8883 and 581385 last five to eight days on average, and no fixed list would have them. So a kind is near if it mostly lasts a night at that site |
| Other units | Convert; ask | The factor depends on the substance, and the vocabulary does not have it. `other_units` gives it in one line |
| A record that is stored twice | Ask; count it once | Sites differ in whether they keep a claim's lines, and no study means to count those |
| An outcome just after death | Move it to the day of death; ask | Either date may be the wrong one, and the manual ends follow-up at death |
| A period that starts in 1900 | Start it at the first record; ask | Prior observation would then select patients who have many records |
| Local ids | Compare their names in a warning; sit out | A warning leaves the wrong answer standing. The minority sits out, and all do if they are split, until the study gives `names` |
| Dates from 2099 on | A setting; tell from the periods | No real period starts after 2070, so the data can say |
| Counts that leave | Sealed totals; each site's, with noise | Score's layout would have grown by sets times reasons, which sealing pads. Each site's count is one byte. Its noise grows with the root of the number of sets, and what was used is counted in the whole database, so that no choice of cohort can aim it |

## Wrong guesses

- Filler dates were first sought among the cohort's records, after matching. A bleed dated 1904-01-01 was then dropped by `during` before anyone knew that date. They are now sought in whole tables.
- Every outcome in the 60 days after death was first a loss. That refused a sound test whose records simply go on after death. As for late deaths, they must bunch.
- The shortfall of mapped records was first reduced by three standard deviations before it was weighed. A generated case then lost 7% of its records in silence. With the estimate itself it still passed, since late patients' records were denser.
  So an excess of unmapped records that could hide 5% of an outcome always warns.
- Doubts that only warn first did so from 10%, and those that sound tables often have were silent until they stopped a site. A generated case lost 10% of its positive tests with no word, having passed before by the luck of a threshold's noise. They now warn from the harmless share, or from 4%.
- Any second lookback in another unit first settled that unit. But if it is only a covariate, the cohort's criterion still skips those patients. It must now have the same roles.
- A site's scale was first taken to be normal. Creatinine in µmol/L then seemed to reach a threshold of 1, and of two sites the sound one was blamed.

## Evidence

- `tests/data/omop/test_accounts.py` spoils a hospital in 17 ways that must give the very same counts, and in 41 that must be named. Release 0.6.0 got 6 of the first right, and named 6 of the second. Thirty seeded mixtures, with 1% to all of the patients spoilt, must be named or be right to 5% or 21 patients.
- Eight designs at three synthetic hospitals, and two at Eunomia, give the same keys and columns as 0.6.0, byte for byte, with `covariate_days` stated. No synthetic hospital has any doubt.
  Eunomia on treatment is warned that its exposures last one day, which is true.
- A first cohort of 139,060 patients and 180 outcomes, at a synthetic hospital of 575,832 people with 200 MB for the engine, took 27.8 s of processor time, against 13.8 s in 0.6.0 (one run each, on a busy machine).
  The account's queries took 7.6 s of that. Loading the store came in at the same time.
- With 5% of that hospital's conditions retired, a rising 1 to 5% unmapped, 0.25% undated and 0.05% of an unknown concept, it took 35.5 s. Nothing was refused, and the last fault gave a warning.
- The MIMIC-IV demo in OMOP form, whose dates run from 2110 to 2202, publishes a study of 96 admissions with `include_only` sets. Its own `concept` table has only local ids, so it was left out. It was not tried with a full vocabulary.

## What it did not do

The code grew by about 1,000 lines. It replaced `losses.py`, but `census.py` still counts the whole database, `outages.py` still gives right answers where a count could only refuse, and `sight.py` judges the vocabulary and not records.
With an event store in the order of patients, the census and `timeline.py` can read the same rows as `matches.py`.

A site may still lose just under each share, an outcome that is always unmapped beside other mapped ones shows only if next to nobody has it, and one site cannot show what an absent table held (W63).
