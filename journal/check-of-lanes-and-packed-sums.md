# An outside check of lanes, packed sums and a site's parallel tasks

Since `a756f3eee`, a stream's frames are acknowledged and sites choose their own home. Coordinators have lanes between them, read answers as they arrive, and give shares in workers.
Sums are packed. A site runs several tasks at once in child processes, in a new order, with a cheaper check of its budget, and reads its store by blocks. Someone who wrote none of that code recorded clients while nodes failed, before the last fixes and after them.

**No promise was found broken.** No acknowledged estimate was lost, stale, partial or counted twice, and no site was dropped unmarked. The runs are short and shared busy cores, so they say little about waits.

## The promises, and the checkers

The promises are those of [the last check](check-of-streams-and-designs.md#the-promises), and [the manual](../docs/promises.md) has the 39 checks of `benchmarks.promises`.
The design adds that a study keeps one extract, and that neither faults nor child processes change an estimate's bits.

The other runs used the separate recorder and checker of that check, with each coordinator in its own network namespace. No rule was eased. They gained:

- **Load:** matched, grace-period and many-outcome OMOP studies, a screen of three arms, and a flat site of 110,000 rows, which uses child processes.
- **Faults:** a site's old disk; children and workers killed or paused alone; and an OMOP refresh to other rows, in two of three of which the refresh or the site is killed.
- **Rules:** an OMOP site's rows must be those of the extract that the result names, and a study sent after a refresh must use it. Repeats are compared by digest where they name the same extracts.

## The runs

| Run | Commit | Network | Load | Calls | Faults | Studies | Versions (audited) | Repeats compared | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `d52b505d0` | `benchmarks.promises`, seed 71: 3 coordinators, 8 sites, with changes of coordinators | 405 s | 12,230 | 10, and more at sites | 120 | 21 (21) | 4 | All 39 pass |
| 2 | `d52b505d0` | 3, and 5 OMOP sites; 4 matched and 3 grace studies; 6 refreshes | 200 s | 1,709 | 24 | 22 | 22 (10) | 2 | 1 flag |
| 3 | `d52b505d0` | 3, and 7 flat sites, sealed | 170 s | 1,809 | 20 | 38 | 39 (10) | 2 | 4 flags |
| 4 | `48f6efead` | `benchmarks.promises --hosts`, seed 72: 5, with power cuts, lost packets, and every disk slow or full | 197 s | 9,620 | 13, and more at sites | 67 | 34 (34) | 6 | All 39 pass |
| 5 | `48f6efead` | 5, and 5 OMOP sites; 4 matched and 5 grace studies; 2 screens; 3 refreshes | 200 s | 1,589 | 22 | 25 | 28 (10) | 4 | 7 flags |
| 6 | `48f6efead` | 3, and 7 flat sites, two unsealed; 3 refreshes; children killed twice | 130 s | 1,261 | 21 | 36 | 40 (10) | 0 | No flag |
| 7 | `48f6efead` | `benchmarks.promises --scenario layers --scale 30 --repeats`, seed 73: 3, and 12 large sites | 108 s | 11,034 | 8, and more at sites | 49 | 25 (25) | 12 | All 39 pass |

In runs 3 and 6, 75 of 76 distinct intervals held the truth. They share their patients, so that is no measure of coverage. The OMOP estimates were not compared with a truth.

## The flags

The separate checker exited with a failure in runs 2, 3 and 5. In 11 studies a later version had another round, and in one a pending study's round went back to 0.
**Those two rules are wrong:** [the manual](../docs/rounds.md#sites-that-miss-planning) allows both when a plan is discarded, and the checker has no such exception.
The rules were left alone. Each of the 12 studies has a `plan discarded` in a coordinator's log, and the round went back 0.14 s after it. No later version lost a site.

## Seen, and no broken promise

- Run 5 discarded 8 plans in 25 studies, 6 of them for `size` alone. Its rules let a study publish while most patients' sites were away.
- In run 3, two studies logged `summary cannot be used`, just after a coordinator's restart and a cut. The sites sent again, and both first versions have every site.
- Children were lost in mid-task only in run 6, twice. No site logged such a loss in run 7, whose backlog took 12 minutes to clear.
- Python's resource tracker prints tracebacks into a node's log if it is killed with the node's children. The nodes carried on.
- Run 4's probe waited up to 2.9 s during a minority's fault, and 3.3 s at a return, on four shared cores. [The goal](../docs/promises.md) is 0.5 s or 2 s.

## Not tried

- Narrow links on real sockets, clock jumps, `--cold`, upgrades, separate machines, and more than 12 sites.
- An OMOP site large enough for child processes or several reading threads, and a screen that needs approval.
- The changes after `48f6efead`.
