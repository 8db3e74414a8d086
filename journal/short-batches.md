# Batches that are under the floor

## The problem

A batch was fixed at each try to publish, and kept even if its sums never opened. So small hospitals that came back one at a time were each totalled alone, and a study of six with 33 treated patients failed
(`small_totals_never_merge`). A small late hospital never joined (R17). Each further batch of a site doubles the variance, and raises the floor with it: 21, 25, 31, 39.

## Options

Only the last was built. The others' figures are worked out from those floors.

| Option | Why not |
|---|---|
| Merge at each arrival, as an ordinary repeat | In that case the totals are 12, 19, 26 and 33, against floors of 21, 25, 31 and 39. None is likely to open |
| Merge at each arrival, and charge nothing for a batch that stayed closed | Each try shows the counts with new noise, without limit. And a holder cannot check that a batch stayed closed |
| Hold a small late site until every site has answered | A network that always has a site down would never count it |
| Total everyone again for each small late site | Ten of them would multiply the variance by 1,024 |
| **Count each arrival alone, and merge when the counts say that it is worth trying** | Chosen |

## The design

A batch whose noisy counts are under the floor is *short*. The driver lists it again in the ledger with those counts, and it gives its place among its sites' openings back.

- Short batches merge once their counts add up to the floor, or the last site has answered. If no total had opened, the merger has the usual noise.
- Otherwise they join a batch that has opened, at twice its variance. That is done once while sites are still silent, and once more when the last has answered.
- If the merger turns out short, the batches stay as they were. If it would need envelopes that are lost, every published batch stays as it is.

The difference of two versions is then a small site's sums under the noise of both, which is at least three times the usual variance. That was already so for a site that was late only for Score.

## Checks

`arrive_in_any_order` in `tests/coordinator/scheduling/test_order_of_arrival.py` runs a study with everyone present, and again while sites return in a random order between the simulator's storms.
It compares the state, and the sites in the last version's totals. They were the same on 100 seeds in each of six worlds.

**A wrong guess: that this would always hold.** The first world that we wrote had six sites of six treated patients, and differed on 3 of 100 seeds. Four sites publish, and the total of all six must then pass a floor of 25 or 31 with 36.
The study publishes, but without one site. Lowering the floor or the noise would cure it, at the sites' cost, so that world is kept as an expected failure.

## What it costs

- A version that takes in a small late site has twice the noise's variance, and the last can have four times. [The prototype](sealed-sums.md) put one doubling at 1.05 to 1.13 times a pooled interval, for a rare harm.
- Three short batches are forgiven each site. So its noisy *counts* can tell up to five times what one opening does, where the bound was twice. Its other sums keep the old bound unless a driver lies, or a part opens while an arm is short.
  The simulator's check "one draw" now has both bounds, and takes a batch for closed only if the holders' shares of its sums were zeros.
- A second small late site waits for others to share a total with, or for the last site. If that one never answers, it stays out.
