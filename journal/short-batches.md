# Batches that are under the floor

## The problem

A batch was fixed at each try to publish, and kept even if its sums never opened. So small hospitals that came back one at a time were each totalled alone, and a study of six with 33 treated patients failed
(`small_totals_never_merge`). A small late hospital never joined (R17). Each further batch of a site doubles the variance, and raises the floor with it: 21, 25, 31, 39.

## Options

Only the last two were built. The others' figures are worked out from those floors.

| Option | Why not |
|---|---|
| Merge at each arrival, as an ordinary repeat | In that case the totals are 12, 19, 26 and 33, against floors of 21, 25, 31 and 39. None is likely to open |
| Merge at each arrival, and charge nothing for a batch that stayed closed | Each try shows the counts with new noise, without limit. And a holder cannot check that a batch stayed closed |
| Hold a small late site until every site has answered | A network that always has a site down would never count it |
| Total everyone again for each small late site | Ten of them would multiply the variance by 1,024 |
| Charge nothing for up to three closed batches | It passed every case, but [see below](#the-first-design) |
| **Keep the usual noise back where a total is unlikely to open, and merge as an ordinary repeat** | Chosen |

## The design

A batch whose noisy counts are under the floor is *short*. The ledger's list, the holders' rules and their bound of twice one opening are unchanged.

- If no sealed total opened in the round before, Score is *scant*. Its batches leave the usual noise unclaimed, and when the last site has answered all are totalled afresh with it.
- Short batches merge with each other, or else with one that has opened. That doubles the variance, so it is done once while sites are silent, and once more when the last has answered.
- A merger is dropped if it closes anything that its parts had shown, or needs envelopes that are lost. A site that asks for more noise joins no batch that has opened.

The difference of two versions is then a small site's sums under the noise of both, which is at least three times the usual variance. That was already so for a site that was late only for Score.

## Checks

`arrive_in_any_order` in `tests/coordinator/scheduling/test_order_of_arrival.py` runs a study with everyone present, and again while sites return in a random order between the simulator's storms.
It compares the state, and the sites in the last version's totals. They were the same on 100 seeds in each of six worlds.

**A wrong guess: that this would always hold.** The first world that we wrote had six sites of six treated patients, and differed on 5 of 100 seeds. Four sites publish, and the total of all six must then pass a floor of 25 or 31 with 36.
The study publishes, but without one site. Lowering the floor or the noise would cure it, at the sites' cost, so that world is kept as an expected failure.

## The first design

A short batch was listed again, and gave its place among its sites' openings back ([its code](paths/forgiven_batches.patch)). A tester found three faults within half an hour.

- A site's counts could tell five times what one opening does, where the bound had been two, and we had loosened the simulator's check "one draw" to match. The check is restored.
- A merger's higher floor closed a subgroup that version 1 had shown, in 13 of 15 studies.
- A late site of 60 patients with `mu = 0.4` widened the headline by 49 to 65%.

## What it costs

- A version that takes in a small late site has twice the noise's variance, and the last can have four times. [The prototype](sealed-sums.md) put one doubling at 1.05 to 1.13 times a pooled interval, for a rare harm.
- A scant study needs 25 or 31 patients in each arm to publish while a site is silent, and those versions have two or four times the variance.
- A second small late site waits for others to share a total with, or for the last site. If that one never answers, it stays out.
- Sites that sealed to different lists of coordinators often could not share a total, until [the deal changed](bugs/resized-network-drops-small-late-site.md).
