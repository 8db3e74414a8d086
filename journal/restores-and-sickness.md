# Wrong restores and sick coordinators

[ledger-epochs](ledger-epochs.md) made the ledger safe against disks that are *older* than the truth. An outside
review then found two kinds of fault that it had never considered: disks from *another history*, and coordinators that
are neither up nor down.

## A disk from another history

One coordinator of three was repaired from a staging network's backup while a second restarted. With no trusted
majority, all three witnessed, the backup had the highest epoch number, and the other two replaced their records with it.
A backup from before the network went back in time did the same. The model check had passed, because its crashes could
only choose a store that *this* history had made.

| Option | Why not, or what it covers |
|---|---|
| Compare the authority's fingerprint at start | The manual tells operators to make a new authority and keep the data after a key is stolen. It also misses an abandoned past of the same network |
| A timeline name made by `restore`, as PostgreSQL has | Each of a majority restores by itself, so they must derive one name from the backup. Going back to one backup twice then repeats the name. And a snapshot put back on every machine never runs `restore` |
| Treat a restored store as blank | Enough for `restore` on a minority, and kept as the *mark*. It misses a data folder that is copied back by hand |
| A majority of restored stores always wins | Erases a surviving coordinator's later writes, which 0.2.0 kept |
| **Every epoch without a trusted majority begins a timeline** | Chosen. That is the only moment at which disks are believed, so it is the only moment at which history can fork, whatever the cause |

A timeline is the list of those beginnings, so "this store is an ancestor of that one" is a comparison of prefixes. Two
simpler rules over it failed on paper:

- *The timeline that a majority is on.* Just after a fork, two stores have the new name and one the old. If one of the two
  then gets an old disk, the old name has the majority, and an acknowledged write is lost. Ancestors must count for
  their descendants.
- *The longest timeline with a majority.* A fork that only one store installed can be longer than the one that
  replaced it. So ancestors of a backed timeline are dropped first, and the epoch number decides among the rest.

The mark is still needed. Stores of 0.1.0 and 0.2.0 have no timeline and take their home's network as one, so an old
backup of another network looks like ours. Taking either protection out of the model gives a counterexample.

A timeline grows by 12 characters at each cold start, and travels on every heartbeat. We accepted that: a replicated
network has a few cold starts a year.

**The cost:** 0.2.0's coordinators cannot take part, since they would witness with no timeline. We looked at keeping the
timeline in ordinary records, which old peers copy blindly, but an old proposer would still choose sources by number alone.

## Revocations

A restore of the only copy cannot know what it has lost, so the knowledge must live elsewhere. Refusing everybody until an
operator confirms the list would be safe, but turns each restore into an outage with a step that nobody has rehearsed.
Instead each coordinator keeps the serial numbers in its home, beside the data folder, and the authority puts its own
list in each coordinator's grant. That covers an emptied folder and a new machine. It does not cover a whole home
put back from a snapshot on every coordinator; `network members` then shows the difference.

## Neither up nor down

| Fault | What happened | The cause | The cure |
|---|---|---|---|
| etcd cannot start | 135 epochs a minute, no write | The back-off covered an etcd that exits, but not one that fails to spawn | Stay in the epoch, and use the others' etcd, until a one-member rehearsal has decided something. A back-off alone would still cost everyone an epoch for ever |
| etcd hangs | Never noticed, so the next death stopped writes | Only the exit was watched | One real transaction a second. Misses count only while the replica has a majority, or every partition would cost an epoch |
| The data folder vanishes | The same storm | etcd's log could not be opened. Worse, SQLite went on committing to the deleted file, so the replica **voted with no disk** | Each result of the store waits for two `stat` calls |
| A full disk, and another restarts | Reads stopped too | The new epoch needs the full one's seal | 8 MiB of ballast. We rejected a seal kept only in memory: it is an old disk by another name, and would spend the one damaged disk that three can bear |
| A clock 400 days ahead | 403, which clients take as final | Expiry was judged by one clock | The median of the coordinators' calendars |

## How we know

With wrong restores, the model of three replicas, three epochs and three crashes has 141 million states and no error
(stored as hashes, so a collision could hide one).

The simulator's `restores` and `sick` scenarios have a mutant for each protection. The ballast is tested on a real tmpfs.

## Hung workers

A frozen worker took a study from 4 s to 153 s: its coordinator went on saying that it was busy with the study, so the others waited 30 s at each stage.
A time limit on jobs cannot serve both a 10 ms planner and a 5,000-site combiner, and a heartbeat thread would outlive a deadlock. But a job is all computing, so a worker
that is asleep and has used no processor time for 2 s has hung. `ProcessPoolExecutor` cannot end one worker, so each has an executor of its own. With every worker of one coordinator
frozen, the slowest of 15 studies took 4.5 s, and the last five 1.0 s.
