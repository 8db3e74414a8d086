# Tests of disclosure that were restated or deleted

[The reasons](../privacy-of-totals.md). The first five rows have limits that are not the same.

| Test | What became of it |
|---|---|
| `test_budget.py`: campaigns, and the patient with many rows | Each limit is now on the studies times their cost, so that it is still a z-score of 2. A binary study costs 0.9 and not 1. Subgroups no longer share the headline's noise, so two near ones take about 44 studies and not 17. Empty subgroups now add real noise, so there are 4 and not 18 |
| `test_budget.py`: subgroups at the edge; dry runs; the running site | Held within 4 studies and not 3, at a cost of 0.9 each. Within 64 and not 133. Its budget is 1 and not 0.5, since a first study is now judged too |
| `test_budget.py`: more sums than are checked | It asked for six times the exposure, and gets five. It now asks that the campaign pass the budget |
| `test_noise.py`: a large site's cost | Under a half of a small site's, and not a third. Counts keep their noise of 3 |
| `test_disclosure.py`: a damaged summary | On unsealed summaries, which have fewer arrays, so it asks for more refusals than arrays and not for 30 |
| `test_budget.py`: a subgroup's real noise; constant covariates | Replaced by `test_noise.py`'s comparison of each charge with real sums |
| `test_budget.py`: covariates for one patient; a stricter `mu`; a series with small subgroups | The same behaviour, through the new entries |
| `test_noise.py`: the rest | Every sum is checked against its stated noise, sealed and unsealed. The sketch is gone |
| `test_chosen_patient.py` | The verdicts are read from the totals and the open part |
| `test_disclosure.py`: which subgroups are withheld | For a site that does not seal, with the same counts. A sealed total is checked at 30 and 10 in an arm |
| `test_disclosure.py`: what is released never depends on outcomes | Without dice, which now follow the exact sums |
| `test_disclosure.py`: the survey; a rare level in the regression; continuous modifiers at small sites; each arm's regression | Deleted with the site's own regression. A rare level's sums now have noise instead |
| `test_close_calls.py`: a closed arm | With 401 patients and not 111, as the finding now comes from noisy totals. The tests of `kinds` and of the named covariate are deleted |
| `test_open_holes.py`: the sums for fitting; `test_known_neighbour.py`: a later body mass index | The first is deleted, as they have noise. The second passes, and lost its mark |
| `test_attrition.py`: losses too small to place | A dry run's total now places them |
| `test_sensitivity.py` | The prediction and the survivor lost their marks. The large cluster is judged with its own noise. Table 1 passes with the site's fit held still, and keeps its mark without |
| `test_final_word.py`: two tests of the budget; `test_old_disk.py`: no new budget | A first study is now judged too, so each has a budget that one of its studies fits and two do not |
