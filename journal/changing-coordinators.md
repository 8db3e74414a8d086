# Changing the coordinators while they run

This supersedes the manual's old route from three coordinators to five: a backup, a stop of everything, and a restore on a new network.

## The problem

Who votes was whatever each coordinator's `network.toml` said at its start, and a hash of that list in every URL kept replicas that
disagreed apart. So growing meant an outage, and hand edits at the authority and in every hospital's and analyst's home.
A move needed the same edits and a new certificate, since etcd checks the host in it.

## Options

| Option | Verdict |
|---|---|
| Script the backup and restore | An outage, and a crash in the middle leaves two networks |
| etcd's own `member add` | etcd holds nothing here, and lasts one [epoch](ledger-epochs.md) |
| Joint majorities of the old and new lists | One step, but every count of a majority becomes two, in the ledger, the files and the gossip |
| **One voter at a time, as part of an epoch** | Chosen. Majorities of lists that differ by one overlap, and an epoch already fences and catches up its members |

Only the last was built; the others failed on paper.

**Two things are kept apart.** *Who votes* bears on safety, so each epoch names its voters and the store installs them with its records.
*Who should vote, and where they are* bears only on progress. It is an ordinary record with a revision, copied into `network.toml`.
The ledger takes a step only when all working voters want the same list. So a wrong or stale file can delay a change, but cannot lose a record.

A newcomer is first a member without a vote, so a long copy holds up nobody. Votes wait until *every* newcomer has caught up: stopping at two voters
would be worse than staying at one.

## What could go wrong, and how we found it

| Case | Found | Cure |
|---|---|---|
| Two rival changes from one list, each installed by a few, have majorities that need not overlap. Raft's single-server change had this fault | On paper | A change's witnesses must come straight from one installed epoch, with no other seal between |
| The first coordinator gets back a disk from when it was alone, and serves alone | On paper | Its home notes who has voted. With no trusted majority, all of those must answer |
| A lone coordinator may be renamed, so we let any one-voter store take its own name. A learner of a one-voter network then founded a second history | Simulator, 1 of 120 schedules | Only a replica with no peers at all may do that |
| Only the voter that was leaving installed the epoch that left it out, and then all restarted. Each list of voters pointed to the other, for ever | Simulator, 2 of the next few hundred | A store that is ahead of all the voters that it names counts, whether or not it is one of them |
| That cure first said "not behind". An emptied voter's settings then made a learner's store a source for its own epoch, which lost acknowledged writes | Simulator, 1 of about 1,000 | Strictly ahead |

We had expected the first to be the hard one. The fourth came from a rule that looked obviously complete: "use the list whose own latest stores name it".

The `resize` scenario draws a new list every few seconds, tells the replicas at different times, and runs the storm's faults meanwhile.
After the last cure, 3,000 schedules passed, with 17,976 crashes and 5,819 old or empty disks. They are weak on races between lists: changing all voters at once
broke none of 130, so the overlap of majorities rests on the argument, and rival changes on one scripted test. The Promela model does not cover changes of voters.

## Members

Every answer carries the revision once there is one, and a caller that is behind asks for the list and saves it. Only addresses that changed are replaced,
since a hospital may reach a coordinator through a proxy of its own. A move issues a certificate for the same key, which travels in a grant like any other.
We refuse to move a coordinator that is still serving: two runs under one name could each complete a majority.
