# Paxos is the default arbiter

## The problem

With etcd, every write goes through one leader. A leader whose link loses packets or slows holds up everyone until it is unseated (H6, H15), and
[the rules that unseat it](etcd-timing.md) had been tuned five times. The loaded test of a bad link failed 3 of 8 runs on a crowded machine. The unloaded one had been eased from links of 80 ms to 20 or 0 (T5),
and a lost leader on long links had no test (T6).

## Options

| Option | Verdict |
|---|---|
| Let two healthy voters that have both waited 0.5 s bar the leader | Not built. It is a sixth detector, and the election that follows takes up to 1.6 s on links of 80 ms and 3 s at 150, so T6 would still fail |
| Fall back on Paxos while etcd stalls | Not built. Safety would then rest on both, and etcd would add nothing |
| **Paxos, which has no leader** | Chosen. A write waits for the quickest majority, so there is nothing to detect |

The longest pause between a healthy replica's writes, in seconds, while another (etcd's leader) is struck. Each cell has three runs of `longest_pause_s` in `tests/ledger/test_bad_links.py`, on 32 cores at a load of 20 to 100.

| Round trip | Fault | etcd | Paxos |
|---|---|---|---|
| 80 ms | Slows by steps to 0.9 s | 2.13 to 3.59 | 0.29 to 0.34 |
| 80 ms | Slows at once | 3.21 to 4.16 | 0.29 to 0.32 |
| 80 ms | Loses 20% | 1.90 to 2.53 | 0.28 to 0.33 |
| 80 ms | Cut off | 1.50 to 1.55 | 0.30 to 0.40 |
| 80 ms | Killed | 1.42 to 2.37 | 0.32 to 0.37 |
| 150 ms | Killed | 2.40 to 2.68 | 0.51 to 0.56 |

Paxos's figures are about those of a write with no fault, which takes three round trips.

[The first comparison](ledger-arbiters.md) found a tie in safety and in outages, but had only fast links. The simulator has always run the production Paxos in half of its replicated schedules, and a stand-in for etcd in the rest.

**A wrong guess: that Paxos was ready as it stood.** On long links, [rivals for one key kept outbidding each other](bugs/paxos-rivals-on-long-links.md).

## What it costs

- Races are decided by 90 lines of ours, and not by code that many people have tested. The epochs, which are the harder part, were always ours.
- `arbiter = "etcd"` remains for those who chose it, with its tests and its pauses.
- Coordinators of different arbiters do not talk. An upgrade stops them all anyway, but a network in which only some name etcd in `coordinator.toml` must now name it in all or none.
