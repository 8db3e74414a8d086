# A ledger that survives an old disk

[restores-and-sickness](restores-and-sickness.md) extends this to disks from another history.

## The problem

A coordinator may come back with an old or empty disk: a restored snapshot, a replaced machine. Raft assumes that
this never happens. We reproduced the result on etcd 3.4.16, 3.4.23 and 3.5.16. A and C acknowledge a write while B is
down. A returns with an old disk while C is down, A and B elect a leader, and the write is gone. In 3 of 6 runs C later
still served it, while A and B did not.

The root is that a replica cannot tell that its own disk is old. So every restart must be treated as a possible rollback.

## What we tried

All on one machine, as prototypes, with `kill -9` standing in for power loss.

| Remedy | Result |
|---|---|
| Wait for all three, then start them together | Lost the write in 5, 5 and 6 of 10 runs on the three versions |
| `--force-new-cluster` on the surviving holder | Lost it in 5, 3 and 1 of 5 |
| An old disk rejoins a live cluster | etcd panics, or applies 6 writes that never committed and hangs |
| A start-up gate: a barrier write and a change of leader; when cold, only the freshest majority starts | Lost nothing, but 26 of 78 starts voted before catching up. Reads etcd's log format |
| The gate, plus copying a donor's etcd files | Passed all 30 cases. Rewrites etcd's log format, and copies the whole ledger at each restart |
| Remove the member and add it as a learner | Our first guess at the simplest safe way. In its plain form, members held different keys in 2 of 5 runs. After three repairs, 28 of 30 cases, at about a third of the writes |
| **Our own stores and epochs, with a throw-away arbiter** | Passed all 38 cases, through documented interfaces only. 8-10 times slower in bulk than bare etcd, which is ample |

Epochs won for a second reason: summaries are files, far too large for etcd, and need the same catch-up and the same
fence as records. With the gates we would have built that anyway, beside etcd. [docs/replication.md](../docs/replication.md)
describes the protocol, and [ledger-arbiters.md](ledger-arbiters.md) what is left for etcd to do.

The cost is the same for every remedy: once a majority has restarted, all must answer. We looked for a smaller set.
With t replicas that stayed up and u restarted, of which any minority f may be old, safety needs t + max(0, u - f) to be a
majority. For 2f + 1 replicas that means a trusted majority, or everyone.

## What changed from the prototype

| Prototype | Now | Why |
|---|---|---|
| An `--init` flag, to be removed after first boot | A new store is marked as having installed epoch 1 | A flag left on lets an emptied cluster start afresh. The mark is erased with the data, and first boot is no longer a special case |
| Every member seals and reads every other | The proposer takes the first witnesses that suffice; anyone may copy from a member that has installed | One slow or half-connected member stalled every epoch |
| Any replica proposes whenever those it hears disagree | Only a working replica may disturb a working epoch, and a given newcomer only every 3 s | A replica that could call out but not be called would never stop proposing |
| Each read asks a majority for its keys | Readers share one "what is new since my cursor" round, then read a local snapshot | A listing of 50,000 studies would cross the network for each reader. Leases would be cheaper still, but rest on clocks |
| No files | Files reach a majority **before** the record is proposed | Had files travelled with the record, a reader that met a half-written record would wait for 1,000 summaries to be copied |
| No deletion | A release is one more write-once record, in the same bucket as the record that it frees | Catch-up sees both together, and never waits for a file that was dropped |
| Catch-up held in memory | Staged on disk, and resumable | A flapping third replica would restart it for ever |

The prototype's own lesson stands: exchanging every key took down the healthy majority at 500,000 records, so stores
are compared by 1,024 bucket hashes first.

A file is deleted only if it was unneeded at two successive collections, with a majority read between them. That read
proves that the release is durable, and needs no clock.

## What went wrong

- **A quorum call waited for a paused member after another had refused.** With five replicas, one paused and one
  rejoining, the longest read was 1.1 s at the median and 2.8 s at worst. The refuser was only milliseconds behind. Now
  it is asked again, and a new epoch abandons the old one's calls: 0.14 s and 0.27 s. Only real processes showed this at first.
- **Two proposers chose the same number,** split the replicas between them, and each waited 2 s for a paused one. The
  simulator found it in 1 of 400 schedules. Each replica now has its own numbers, so the higher can still win everyone.
- **A catch-up believed an old denial.** Concurrent requests for one file shared a download. One that had begun before a
  peer fetched the file ended in "that peer has none", and the catch-up that had joined it took the file for lost and counted
  without it. The simulator found this in 1 of about 4,000 schedules; no process test would have.
- **A witness that hung between the two rounds** stopped service for 2.2 s, in another of those schedules. Each new seal now
  starts its own second round, and the first to finish wins.
- **Three more stalls of just over 2 s** appeared in 2,500 further `nuisance` schedules, after a run of 10,000 had passed. In two,
  a misbehaving replica proposed an epoch, sealed some of the others and got stuck, and they politely waited for it. Now they
  overtake it after a few round trips, unless a disk that they need is still sealing. In the third, a flapping newcomer was made a source
  and died. Now only trusted witnesses are used when they suffice. The same 2,500 seeds then passed.
- **An empty replica did not copy 500,000 records in 90 s** on an overloaded machine. Staged records were indexed by
  their hash, so every insert was a random write. Indexed by bucket, and with a larger page cache, staging and installing
  200,000 fell from 22.6 s to 8.1 s. The empty replica then served after 37 s, and meanwhile no read waited over 0.09 s
  and no write over 0.8 s.
- **Copying a 200 KB file costs about 5 ms of CPU at each end** on that machine, much of it in hand-offs between the event
  loop and disk threads. Checking files 32 to a hand-off and sending small ones from memory took the sender from 16 s
  to 8 s for 1,000 files and two peers, and the receivers from 7.7 s to 5 s. Packing many files into one message and one
  fsync is the next step; it is not built. At quieter moments the 1,000 files were stored in 1.5-3.3 s, and named by a record 2.2-3.4 s later.

## How we know

The prototype's safety argument was informal, and its simulator missed one of six mutants.

**The model** (`tests/ledger/epochs.pml`, spin 6.5.2) covers one key, with any crash leaving any earlier disk.

| Replicas | Epochs | Crashes | States | Errors |
|---|---|---|---|---|
| 3 | 3 | 3 | 68 million | 0 |
| 5 | 2 | 2 | 47 million | 0 |

Both searches ran to the end, with states stored as hashes, so a collision could hide one. Each of six protections, taken out,
gives a counterexample: the trusted majority, the fence, merging the latest stores only, tickets, the limit on damaged
disks, and the second round. The last took 4.8 million states, and the simulator never caught it in the 40 schedules that we gave it.
Our first model kept a snapshot of each disk, and needed 7.0 million states for two epochs and two crashes. Letting a crash
choose any store that was ever possible allows more faults, and with other trimming needs 0.13 million.

**The simulator** runs the production code on an event loop with a virtual clock. We did not write a state machine of
messages and ticks: ordinary coroutines behind four seams (transport, disk thread, files, arbiter) replay just as exactly, and the
coordinator could then run on the same loop unchanged.

Random faults alone were weak. In 40 schedules they caught none of three mutants (no write-back, no fence, merging older
stores), since replicas repair a half-written record within 100 ms. Holding back one kind of message on one link raised
that to 3, 1 and 0 in 80. A scripted opening with a random cast and timing (`lost-race`) catches them in 13, 2 and 14 of 40.
Likewise our first study scenario seldom published with a site absent, because the storm stalled everything until the sites
were back; it missed the mutant that drops absences. The mutants are what told us.

A run of 10,000 schedules takes 43 CPU-minutes and covers 25 hours of virtual time: 23,902 crashes and 6,091 whole-cluster
outages drawn as faults, 9,036 old and 4,543 empty disks, and 8,154 published studies. None failed. That was just before the last
fix above, which changed only when epochs are proposed and which witnesses are used.

Not simulated: etcd itself, TLS, SQLite's behaviour under power loss, and threads. The process tests cover all but power loss.
