# One old data folder erased every estimate on all three coordinators

**Found by** a model tester of the operator's tools, with `old_data_folder_erases_all`. Five more of its scripts have the same cause, and point here.

**How it showed.** A network grew from one coordinator to three, and c1 got its old data folder back. All three lost all three later estimates (9 of 9 copies), and
reported good health. c2 and c3 went on answering from memory until they restarted.

## The cause

`sources` accepted any store whose own voters were all present, and a store of one voter always is. The only guard was the list of veterans, which was read once, at
start, so it was empty in a newcomer's first run. Whether c1's seal came before c3's decided the outcome. Three further holes lay behind that one:

- A store that had served alone was *trusted*, and counted towards a trusted majority of the others' voters. With a higher epoch number it would have won there too.
- Its new timeline extended the others', so their stores counted for it, as ancestors.
- A member obeyed any epoch, and deleted what the epoch lacked.

## The fix

| Rule | What it closes |
|---|---|
| A store that names other voters is a *rival*, unless it is behind, its own voters chose another, or it is outweighed. No epoch is agreed over a rival. Each member checks that again, and a replica that is serving stops when it hears one | A store of few voters vouching for itself |
| A fork records the epoch that it left. A store that has gone beyond that epoch is no ancestor | An old disk that has served alone |
| A store lists the epochs that it has sealed since its last install. A timeline wins only if a majority are on it or sealed its fork | A copy that ran on elsewhere |
| A trusted majority must share a timeline | The first hole above |
| With no trusted majority, a replica waits 30 s for all who are wanted, and for good if the voters are an even number | An old home that knows of no veterans |
| A replica that drops records on leaving a timeline first keeps its store as a backup, `set-aside-*`. If it had shown any of them, the coordinator starts afresh in the same process | Loss on another's word, and answers from memory |

Stores keep their format: the seals are a new field of the origin, and a fork's epoch is part of its name. The protocol between replicas went from 3 to 4.

**Tests.** `tests/simulation/test_wrong_disks.py` forces each race by holding back one replica's seals. Of its first 17 cases, 15 fail on 0.3.0. The simulator has a new scenario, `grown`, which 0.3.0 fails in 18 of 30 schedules,
and `tests/ledger/voters_model.py` searches every order of growth with the production rules. `tests/end_to_end/test_old_homes.py` has the real processes.
The promise check has four new faults. Under `lone-folder`, 0.3.0 gave 7,248 reports of loss; six episodes of the four kinds now gave none. It has no failed syncs; [the simulator now has](doubt-lost-with-its-folder.md).

## What went wrong on the way

- **A new timeline at each change of voters** failed on paper. A change that one replica installed and the rest abandoned would look like their descendant, and beat their later writes.
- **Counting only the ancestors that sealed** also failed on paper. With two old disks of three it would choose the old timeline, where 0.3.0 kept everything. That looks the same as one
  folder from a drill, so now neither side wins and the operator is asked.
- **The first version passed all its scripts and 90 schedules of `grown`, and was still wrong.** The new model found this in 1.5 s: b misses the epoch that gives c its vote, a gets an old disk,
  and c is down. Then a and b are all the voters that b knows of, and they go on without c's record. Hence the rule for even numbers. With it, five epochs give 3,154,654 states and no loss.

## The cost

- A cold start during a growth waits for the newcomers: 30 s, or until they are started if the voters are two or four.
- A newcomer that is started on another network's folder stops a lone coordinator, until it is stopped. One store against one is a tie. [That was mended later](newcomer-folder-stops-lone.md).
- A set-aside store takes the room of the records once more. Its files are hard links. Nothing deletes it.

**What remains.** A lone coordinator's old home that nobody can reach cannot know that the network grew: see [old-disk-from-before-growing](old-disk-from-before-growing.md). The model has three replicas
and no shrinking.
