# The budget's check: its memory at a large site, and its time in a screen

Two faults of [the runs on separate machines](where-the-time-goes.md#the-figures-of-070) were in one place. All figures here are from a busy machine, on which one piece of work could take twice as long from one minute to the next.

## A large flat site declined studies (H25)

A site of 1.6M rows said that four of 200 studies needed more than its 1,024 MiB. Three were within 5 s of each other, in fitting rounds that had run for under a second. The logs were gone.

### Wrong guesses

| Guess | What we found |
|---|---|
| The tables' shared allowance, or more tasks at once | A task that runs short is tried again alone, with that allowance emptied and the child process ended. After 14 whole studies the node held a steady 250 MiB |
| Abandoned tasks leave their pages in cycles of exceptions | With 60% of first tries abandoned, a full collection freed 12 MiB at most |

Both were tried on the week's first studies. The fault needs 150 before it.

### The cause

The check keeps a bit for each *cell* of patients and each earlier set. The week cuts 1.6M patients into 847,000 cells by 1,453 sets, which is 147 MiB. That was held several times over:

- Each new set copied the matrix, and each regression kept the copy that it began with. Saving and loading made more. The checks alone, with no node, peaked at 1,023 MiB.
- **Freeing memory leaked a copy.** A node that was short of memory dropped its sets, and the next check loaded them again. But a check's reader had a cache of its own method, which is a cycle, so the dropped sets stayed until Python's next full collection.

So the shorter it was, the more it held. We saw it left with 512, 686 and then 859 MiB after freeing all that it could, and a collection then freed 683. At 1,024 it declined whatever it was asked.

### The fix

| Option | Verdict |
|---|---|
| Break the cycle, and let a regression keep no copy | Done. By itself, the matrix would still grow with patients times studies, and be copied for each set |
| A mapped file | Not built. It is the least code, but no checksum would guard what is read back, and a full disk is a signal |
| A file of bits for each set, over patients, with overlaps by counting bits | Not built. Adding a set should be far quicker, but every regression would be written again |
| **At most 16 MiB of the latest sets in memory, and the rest in a checked file with no name** | Chosen. The file is written again each time that those fill |

We also looked for anything else that a task could be blamed for. Before a task is tried alone, the site now collects its garbage, and forgets the earlier studies' cohorts and entries, which an OMOP site had kept for good.
Freed memory goes back to the system before the limit is judged. A last try that overlapped a load of the table does not count. A cohort that DuckDB cannot compile in its share was already tried again with the whole allowance.
The sets are no longer dropped merely because the site is 45% full.

`paths/week_budget.py` gives a real node the week: 160 first rounds, and then 40 whole studies. Each is one run, on two cores.

| | Declined | Peak MiB: first 160; all | The node's core-seconds |
|---|--:|--:|--:|
| Three at a time, before | 0 | 914; 1,151 | 769 |
| After | 0 | 348; 786 | 837 |
| Five at a time, with rounds that close, before | **8**, six in rounds of under a second | 924; 1,625 | 913 |
| After | 0 | 344; 830 | 826 |

The core-seconds leave out the child process, and the run that declined did less work. By the first two rows the fix costs up to 9% more. A check at that site still takes seconds for a study that brings new sets, since each set passes over the matrix. So the goal of 0.5 core-seconds is **missed at a large flat site.**
The two files can take twice the matrix on disk, outside `disk_mb`.

## A screen at a small site (H26)

Late in a screen, a check went through 290 columns beside each of 200 earlier pairs. Under a profiler, two thirds of its time was making and hashing those 58,000 pairings, to find that they came to eight or nine regressions.
A tenth was working out each earlier pair's design again.

Earlier studies now fall into classes. Those of one class have the same sums, the same columns cost alike in each, and their concepts link to the new study's alike. One stands for its class, and the whole list is made only for a regression that is new.
Structural zeros are looked up for a whole class at once, and a design is remembered.

`paths/screen_budget.py` runs the checks alone. A pair has two, at admission and before Score. These are the medians over pairs that were answered, in each of three runs, at a site of 30,700 patients, which is the benchmark's smallest.

| Core-seconds | Before | After |
|---|---|---|
| Admission, pairs 10 to 29 | 0.43, 0.23, 0.37 | 0.23, 0.13, 0.24 |
| Admission, from pair 200 | 1.62, 2.02, 2.16 | 0.57, 0.56, 0.57 |
| Before Score, from pair 200 | 1.17, 1.71, 1.71 | 0.33, 0.33, 0.34 |
| All 231 pairs | 415, 321, 399 | 134, 109, 108 |
| All of them at 160,000 patients, once | 417 | 140 |

At both sizes, every verdict and choice of noise was the same in the old code and the new. So were the number of limits that each pair came near, and the sum of their exposures to five digits.
`tests/site/omop/test_budget.py` compares a campaign with one in which every study is a class of its own.

**The cost still grows,** by about 0.3 core-seconds a check over 200 pairs, and admission misses the goal of 0.5 by a little. Most of that is the regressions, which stop growing at 768 sums.
At a real node with a scripted coordinator, a whole pair took 2.4 to 2.7 core-seconds early in the screen, and 3.1 to 4.5 after 205 pairs. It held 343 MiB at the end.

The small site still sits out of 33 pairs, and the larger of 25. **The screen has not been run again on separate machines.**
A site drops its sets once it has 3,072, and a pair adds four. So, from reading the code, one analyst's 800 pairs within 30 days would have every check read them all again.

## A stopped site showed as online

Only rounds took note of a closed stream. `status` went by silence, so a script that restarted its sites and waited for them to be online did not wait. A home now tells the other coordinators of each stream that closes, with its last poll's number, and a later poll overrides that.
A site that moves to another home may show as offline for that moment. Rounds keep their rule, so that it is not left behind.

A site whose stream lives but which polls no more, as with a hung disk, still takes about 15 s. A shorter wait would drop the sites that are merely [slow to poll](narrow-links.md).
