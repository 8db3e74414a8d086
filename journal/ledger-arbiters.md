# The arbiter: etcd or Paxos

## The problem

Our [epochs](ledger-epochs.md) already do the hard part of consensus: recovery, fencing and majority writes. What is left
is to pick one value for a key within one epoch. The prototype's results favoured doing that ourselves; we kept
etcd, so that races are decided by code that many people have tested. Both are built, and `arbiter` in `coordinator.toml` selects one.

| | etcd | Paxos |
|---|---|---|
| Our lines | 250 | 80 |
| Needs | A program, a third port, scratch space | Nothing |
| Leader | Yes; its death costs an election | None; two writers of one key back off |
| In the simulator | A stand-in for its documented behaviour | The production code |

## Measured

Loopback, etcd 3.4.23, on a 32-core machine shared with other work (load average 30 to 180), so the maxima hold noise.
`python -m benchmarks.speed.ledger outages` gives the longest write, retries included, that a client of a healthy replica saw around
each fault. Each cell is the median and the maximum, in seconds, of 10 faults (20 for five replicas with etcd).

| Fault | etcd, 3 replicas | Paxos, 3 | etcd, 5 | Paxos, 5 |
|---|---|---|---|---|
| `kill -9` | 0.43, 0.98 | 0.05, 0.21 | 0.04, 0.62 | 0.04, 1.13 |
| Rejoin | 0.43, 0.63 | 0.11, 0.30 | 0.35, 0.65 | 0.21, 0.42 |
| Pause | 0.14, 0.82 | 0.04, 0.17 | 0.04, 0.63 | 0.04, 0.31 |
| Resume | 0.09, 0.19 | 0.07, 0.28 | 0.08, 0.46 | 0.12, 0.27 |
| Rejoin while another is paused | | | 0.32, 0.82 | 0.11, 0.35 |
| That one resumes | | | 0.33, 0.82 | 0.08, 0.56 |

Reads do not use the arbiter; their longest wait was about 0.1 s at the median with either. Throughput does not separate the two:
with 32 writers, 200-800 records a second for etcd and 125-425 for Paxos, as the machine's load varied. A week needs about 2,000.

The prototype, on etcd 3.5.16, had write gaps of 0.36 s (once 1.3 s) against 0.09 s at a restart, and 0.79 s against 0.09 s after
a kill.

## What etcd took

- **An empty cluster for each epoch,** never restarted, since a restart is exactly when it can lose writes. Nothing in it needs
  to survive a crash, so it runs with `--unsafe-no-fsync`.
- **Hedged requests.** One sent as the leader died took 5.5-7 s to fail in the prototype. We send another every 0.2 s,
  alternately through our own member and a peer's. That also serves a replica that is cut off from etcd's leader.
- **Starting in turn.** A new member asks each peer about itself before it answers anyone, with a timeout of about a second
  for which we found no flag. Members that start together wait for each other. We never caught this in etcd's logs, but the stalls
  came in the sizes that it predicts, and five replicas showed it most:

  | Start-up rule | Longest write |
  |---|---|
  | 50 ms apart | 2.7 s |
  | Wait until an earlier member's port answers | 4.9 s, beside a member that had just hung |
  | Also put off an admission while any member's heartbeat is overdue | 2.4 s. The last epoch's etcd can be the one that answers |
  | Ask that member's replica, for up to 0.7 s | 4.9 s once in 60 new epochs, while the load average reached 180. All the waiters would give up together |
  | The same, but giving up in turn | 0.8 s in 60 new epochs, but at a load average of 30, so this does not prove the cure |

- **Its own certificate authority.** etcd admits any certificate from a trusted root, so coordinators have a root that signs nobody else.
- **`PR_SET_PDEATHSIG`,** so that `kill -9` of a coordinator takes its etcd too. That ties replication to Linux.

## On separate machines

Loopback has no real partitions, and runs made one after the other meet different loads. So we ran two whole networks, one with each
arbiter, on the same five 2-core machines for 32 minutes, and each fault struck both. [outside-check](outside-check.md#both-arbiters-on-separate-machines)
has the set-up and the table by kind. Both passed every check.

These are the 32 faults in which one coordinator died, lost its disk, was paused or was cut off; 12 of them were partitions. Cells are the median
and the maximum, in seconds. The difference is the mean over the pairs, with its standard error.

| | etcd | Paxos | etcd less Paxos | etcd was slower in |
|---|---|---|---|---|
| Longest call during the fault | 1.47, 4.1 | 1.50, 3.3 | -0.04 ± 0.13 | 16 of 32 |
| Longest call after it | 1.21, 3.9 | 1.39, 2.4 | 0.13 ± 0.14 | 17 of 32 |
| Longest time with no write acknowledged | 0.91, 1.5 | 0.86, 1.5 | 0.04 ± 0.06 | 17 of 32 |
| A write between faults | 0.20, 2.7 | 0.15, 3.5 | | |

**Loopback misled us.** There Paxos won the rejoins. Here neither that nor the cost of an election can be seen.
The likely reason is that a client takes about a second to notice a silent coordinator, and busy cores add as much again, which hides the
arbiter's 0.3 s. The run cannot rule out a difference of that size. The two networks also shared their cores, so the work of starting etcd slowed Paxos too.

The worst waits had nothing to do with the arbiter. A coordinator with a slow disk went on answering pings, so its clients stayed with it for up to 24 s.
The simulator's `nuisance` scenario missed this because it asks only the healthy replicas.

## Verdict

A tie in safety and in outages. Paxos has a third of the code, needs no second program, and writes about 0.05 s sooner when nothing is wrong.
That is not enough to give up code that many people have tested, so etcd stays the default, and Paxos stays as a tested choice.

Bad and long links [later reversed that](leaderless-by-default.md).
