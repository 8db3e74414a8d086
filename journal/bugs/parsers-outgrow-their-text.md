# Small studies that took a coordinator minutes to read

**Found by** reading the parsers after `open-guards/long_number_freezes_coordinators.py`, and by a tester's lead on sets that read others. None has an outside script. `tests/study/hostile.py` builds each, within the 256 KiB of a study. Times are the process's own.

| Study | Before | Now | Cause and fix |
|---|---|---|---|
| An OMOP study with 99 derived columns, each the sum of the last two | Over 5 s; the work grows by 1.6 with each | 0.0 s | Their paths were followed before their size was checked. The check now comes first |
| The same with 5,000 | `RecursionError` | 0.6 s | The same |
| A long formula in eight nested BETWEENs | Over 5 s | 0.2 s | Each doubles its subject. The limit of 2,000 steps now applies as it is built |
| 9,000 `next` sets | Over 5 s | 0.2 s | Each listed all other sets' operands |
| 1,150 sets that each read another in 1,640 ways | Over 5 s; the tester saw 40 s | Under 1 s | See below |
| 500 outcomes or controls, each of 19,200 tests once written out | Over 15 s | 2.1 to 2.6 s | They now share the named conditions, and those keep their columns |
| 2,000 ATLAS criteria on one set of 3,500 concepts | 1.7 s | 0.1 s | The set was hashed for each |
| 1,600 ATLAS criteria in a group | 1.2 s | 0.0 s | Each pair was compared before the limit of 99 was applied |
| 12 lists of 1,400 unknown words, against 100 levels | 14.7 s | 6.8 s | Each text was split again for each pair. The rest is `difflib`, and is linear in the study |

Four patterns were quadratic: a numeral's zeros, a band such as `1-4`, a range in the console's form, and quotations under pseudonyms. The test finds each pattern of `study`, `console` and `client` in the source, and applies it as the source does to 105 long texts.

The sets that read one another were first met by a limit of 250,000 ways in all. That refused a study which 0.7.0 ran, and [is gone](limit-on-all-sets-refuses-a-study.md).

**What the random search found: nothing.** In 20,000 mutated studies, conditions, exports and translations, the only faults were two lone surrogates, which neither JSON nor TOML can deliver to a node. Every find above came from reading. The search is kept as a guard.

**Still slow.** A site's own vetting goes through each written-out condition in full (from reading). A series multiplies any of these times by its members, up to 500.

**Tests:** `tests/study/test_hostile.py`.
