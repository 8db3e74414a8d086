# One arbiter

Which mechanism settles a race for a key, now that Paxos is the default?

## The problem

There were three: Paxos, etcd, and a dictionary for a lone coordinator. With them came a supervisor, the timing of elections, a certificate and a port for each etcd, and a trial connection before a newcomer's vote.
`setup.sh` failed if it could not install etcd, which no default used. And most tests of real processes still ran against etcd, so the arbiter that users had was the less tested one.
[Its pauses](leaderless-by-default.md) were 0.3 s, for etcd's 1.4 to 4.2 s. What kept etcd was trust: `epochs.pml` assumes a perfect arbiter, and only one mutant touched Paxos, by removing all of it.

## First, the evidence

**The model.** `tests/ledger/ballots.pml` has what the textbook lacks: a vote is forgotten once the record is stored, a proposer stops at the first majority of replies, and a restart loses every vote.
With three coordinators and three ballots it has 257,884 states, and with four ballots 5,875,882. None chooses two values.
Each of ten protections gives a counterexample when it is taken out.

**The mutants.** Each changes a few words of the production source. The new scenario `ballots` has five writers race for each key. The table gives how many of seeds 0 to 19 caught each one.

| Mutant | Caught | With one delay for each link, of 10 |
|---|--:|--:|
| An acceptor breaks its promise | 16 | 9 |
| Accepting a ballot promises nothing | 1 | **0** |
| A prepare erases the vote | 20 | 10 |
| A stored record is not mentioned | 16 | 9 |
| A vote is forgotten before the record is on the disk | 20 | 9 |
| Two proposers share a ballot | 20 | 9 |
| One promise will do | 2 | **0** |
| One acceptance will do | 12 | 9 |
| The accepted value is ignored | 20 | 10 |
| The earliest accepted value is adopted | 6 | 6 |

The first scenario held back each link by a fixed time, so its messages kept their order, and 300 schedules never caught the second mutant. That needs an accept to overtake its own prepare. Each message now has a delay of its own.

"One promise will do" is nearly safe, which was a surprise. An acceptor that refuses a ballot has promised a higher one, and that is as good as a promise. It fails only beside an acceptor that has stored the record and forgotten its vote.
So the one addition to the textbook is what makes that check necessary.

Neither the model nor the scenario found a fault in the production code.

## What went

etcd's client, launcher and elections, the supervisor, the choice by epoch, and the lone coordinator's dictionary. That coordinator now runs the same ballots with itself.
The votes belong to the epoch's `Term`, so none can outlast its epoch. Each is dropped as its record is stored, where a sweep every 256 keys could hold 128 MiB.
A new epoch no longer waits until every link has been timed. [The patch](paths/etcd_arbiter.patch) puts etcd back.

## What the new schedules showed

Half of the simulator's schedules had used a stand-in for etcd, so every seed now draws another history. Two things came of that.

- **A real stall.** With one coordinator dead, a second was stopped in order 4 ms before its keeper had installed the new epoch. It asked once, found no keeper, and left no [farewell](farewells.md), so the network waited for the dead one.
  It now asks until its second is up. `test_an_orderly_stop_waits_for_a_keeper_that_is_still_installing_the_epoch` fails without that.
- **A lucky mutant.** `farewell-kept-for-good` had been caught by one seed of the first 40, and was now caught by none of 300. The new scenario `stale-farewell` lines its history up, and the old one stays.

## A change straight after another

`network grow`, run as soon as `network shrink` had returned, was once refused with "most of those who would remain are not serving". The logs showed that both had just caught up in the shrink's epoch.
An epoch answers reads at once, but who serves in it is known from heartbeats, which come a tenth of a second apart. So the change read the list through a majority, and then found that nobody served.
It now waits up to two heartbeats' limits (2.2 s) before it refuses, by the same rule. A wait in `shrink`, or in the test, would have left the same gap after every other new epoch.

## The upgrade

| Option | |
|---|---|
| Refuse `arbiter` in `coordinator.toml` | Every coordinator would fail at its first start, for a line that changes no result |
| **Ignore it** | Chosen. It is one field |
| Keep `arbiter_port` as it was | A stored list would differ from the same address as typed, and a free port would count as taken |
| **Drop it as a list is read** | Chosen. The ledger's stored lists have it for good, so it must be accepted |

The ledger's own protocol rose from 5 to 6, since 0.6.0 needs each member's etcd certificate in an epoch. So old and new coordinators refuse each other by name, and the upgrade's "stop every coordinator" is enforced.

[One trial](paths/upgrade_from_etcd.py) grew a real network of 0.6.0 from one coordinator to three on etcd, published three studies, left one pending, and killed all three. With no file edited and no etcd installed, the new code
had all 54 records on each disk. The three bundles audited to their digests, and the pending study published. The network then grew to four, and published with one killed.
