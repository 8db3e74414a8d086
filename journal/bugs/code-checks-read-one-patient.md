# The checks for other codes and for a reversed flag turned on one patient

**Found by** the project's developers. Both read a whole column's exact counts, so two extracts could differ by them. With no `icu` patient a site always refused, and with one it never did.

**The fix.** The rules compare counts of patients, and one die for the column (`Leeway`) moves all their thresholds the same way. So adding or removing a patient changes the answer for one face at most.
Only the totals that a rule reads are moved, so many rare codes still add up. Dropping a few of each level, which was rejected earlier, would lose them.
The site counts every level, since one patient could push a level off the list of 200, or be a number's thirteenth value. The planner judges registrations with no die, as those have their own noise.
A reversed flag is found at every face where it was found before, if its two values are the network's.

**The cost,** as the share of 3,000 simulated sites that refuse, before and after. A local word is one that no other site uses.

| The needed word | 100 patients | 200 | 500 | 2,000 |
|---|---|---|---|---|
| 20% should have it, and have another | 100, 100 | 100, 100 | 100, 100 | 100, 100 |
| 5% | 100, 60 | 100, 93 | 100, 100 | 100, 100 |
| 2% | 58, 30 | 91, 54 | 100, 92 | 100, 100 |
| 5%, and every word is another | 100, 50 | 100, 100 | 100, 100 | 100, 100 |
| Sound: 5% have it, and 5% a local word | 12, 7 | 3, 4 | 0, 0 | 0, 0 |
| Sound: 2% have it, and 1% a local word | 4, 9 | 6, 10 | 2, 3 | 0, 0 |
| Sound: a quarter of the usual 5%, and 30% local words | 28, 5 | 8, 14 | 0, 14 | 0, 0 |

So a miscoding of about ten patients or fewer can pass. A site of 50 with 60% events, against 20% elsewhere, is taken for reversed 10% of the time, from 1%; one of 100, under 1%.
`benchmarks.accuracy.refusals` refuses none of 4,155 sound sites, as before.

**What failed.** Centring the die on every old threshold refused 20% of sound sites of 200 with a word that 2% have and 5% local words, from 7%; it is now 12%.
Requiring the whole die to spare found only 80% of miscodings of ten patients.

**What remains.** One word in a column of numerals still makes it text, which `docs/privacy.md` lists.

**Tests:** `test_other_codes_are_found_by_degrees` in `tests/disclosure/test_close_calls.py`, which walks 13 edges at each face, and those around it.
