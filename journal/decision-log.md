# One log of decisions for each hospital

How do a hospital's withdrawals, rejoinings and policies hold through standbys, old disks and restores of the network?

Vouching by homes has since given way to [witnesses](witnessed-restores.md).

## The problem

In 0.4.0 a decision lived in up to five places: three files in the site's home, its last record in the ledger, and
`withdrawals.json` in each coordinator's home. Rules said which was later: clock stamps, one-use rejoining tokens, lists of
ended stamps, a lineage of 24 replaced policies, and the rank of the era in which a home had learned of a withdrawal. About 119 of
the 587 entries in `bugs/` are in this family. Each fix added a rule, and the simulator ran none of them.

Seven faults were still open. The worst is the case `new_machines_forget_withdrawal`: after a restore onto a new machine, a
withdrawn hospital's cold standby sent 7 summaries and was in a published estimate.

## The design

**An entry names what it ends.** A withdrawal stands until a rejoining names it, and a policy until a later one does. A machine
can name only entries that it has seen. So a log is a set that only grows, two copies are reconciled by their union, and the result
does not depend on who calls first. Entries are numbered for people and for paging, but no rule compares numbers or clocks.
Where two machines decided apart, both decisions stand, which is the stricter outcome.

**The hospital signs.** A machine lets only an entry with its own site's signature end a withdrawal or a policy, so a coordinator cannot
bring a hospital back. Entries that only restrict need no signature. That is what lets coordinators add removals and doubts, and
carry over 0.4.0's records.

**One machine has the lease,** which is the digest of the log and the name of a node. Taking it is a race for one ledger key. Each
registration and answer carries it, and is refused if it is out of date. Presence only suggests when to take over, so a wrong
guess costs time. A machine that takes over first fetches what the other sent, pending studies included.

**A restore is trusted only if a majority of homes vouch.** An entry is acknowledged once a majority of coordinators' homes have it.
If a majority then still are the original folders, one of them has every entry. Otherwise each log gets a `doubt`, which only
`site rejoin` ends. A home knows that it is the original by the inode and change time of one empty file, which no copy of files keeps.

## Options

| Option | Why not |
|---|---|
| A single chain, each entry holding the hash of the last | An old disk or a restore forks it, and choosing a branch needs the very rules that were to go |
| Silence after every restore | Simple, but a restore on the same homes loses nothing, and would cost a command at every hospital. Three outside cases require sites to carry on |
| Withdrawals in coordinators' grants, as revocations are | The authority is offline, and never hears of a withdrawal |
| A lease with a time limit | It needs clocks, and a frozen machine overruns it anyway. The ledger's check at acceptance is what counts |
| The newest node always takes the lease | A restart is as quick, but a standby's restart would move approvals to the wrong machine. A node takes over at once only from an earlier run in its own place |
| Leave `policy.toml` alone, and apply the log's policies on top | An unrelated edit on an old disk would then end a denial that the editor never saw. The file is cut instead, but only on the machine that answers |

These were weighed by reasoning, and none was built.

## What the simulator found

`python -m tests.simulation --scenario decisions` runs the real coordinators, `Book` and `Machine`. Its checkers know only what
people did and what was acknowledged. The loop that joins `Book` and `Machine` to files and sockets is not simulated; the scenario
has its own, and `tests/site/` runs the real one.

- **A turn's number recurs after a restore** (1 of the first 100 schedules). A machine took turn 4 twice, and did not see that
  another had answered between. Turns are now told apart by their era too.
- **A slow home hid a doubt** (2 of 300). Doubts went to the sites that the ledger knew, and later to any site with an empty log.
  A third coordinator restated a site's entries just after the list was made, so it was neither. Now every exchange enters each doubt
  that is later than the caller's certificate.
- **Two slow machines took the lease from each other for ever** (1 of about 1,400). A machine registers before it polls, so one whose
  registration took over 4 s looked dead. A new holder now has 30 s more until its first poll.
- **Three failures were the checkers' own.** They blamed a machine for an answer that a restore had lost, for two edits that cancelled out
  before it saw them, and for a lost doubt that came back from a disk after the rejoining. That last needs a second `site rejoin`.
- **The first mix was too kind.** With homes that kept nothing, 0 of 30 schedules failed, since a running machine always supplied the
  lost entry. An event that puts every machine back together with the network catches that mutant in the first 20.

After these fixes, 800 schedules on fresh seeds passed, with 3,135 restores (992 of them in doubt) and 41,258 accepted answers. Each of the six
mutants is caught. With 0.4.0 itself, a network was also given two withdrawals, a rejoining and a denial, upgraded with two sites on their
first disks, and restored from both of its old backups. Every decision held.

## What it costs

| | Before | After |
|---|--:|--:|
| `up` with 12 sites until `ready`, two runs | 4.0 s, 4.0 s | 4.0 s, 4.1 s |
| An idle site's processor time each second, two runs | 10.7 ms, 10.0 ms | 11.6 ms, 13.4 ms |
| Lines of source | | about 850 more |

The times are from an overloaded machine, and nothing was measured at 1,000 sites. A site's first start writes two more small records, and
each restart one. The source was meant to shrink, and did not. About 880 lines went, but the lease, the signatures, vouching, salvage
and the 150 lines that read earlier releases' files are all new.

## Wrong guesses

- That `site rejoin` could stay an offline command. It ends only what its machine has seen, so it must ask the network first. That
  also cures the rejoining that was lost just after a removal. With no network it ends what it knows, and says so.
- That a disk which says "withdrawn" should stay silent even after it learns of the rejoining. Three old tests wanted three different outcomes
  from what the network sees as one history: a withdrawn standby, an old disk, and an old disk put back after a second withdrawal that
  was never sent. The machine now follows the log in all three. The third loses that unsent withdrawal, as any other old disk always did.

## The old lone coordinator

A home from before the network grew cannot be told from one that was always alone ([the proof](bugs/lone-home-ignores-members-list.md)), but a
*copy* of a home can be told from the original. A lone copy now accepts and denies no study until a site or an operator has called,
whose mark would show the growth. A snapshot of a whole disk, or a site that missed the growth, gets past that. So when the others set its
records aside, it queues the studies that it accepted again, under the same ids (`cluster/salvage.py`). Their estimates are computed afresh.

## Limits

- A snapshot of a coordinator's whole disk vouches wrongly, unless a member's mark shows first that the ledger went back.
  Neither that nor the loss of an unsent second withdrawal has a clean fix. In both, all that survives is byte for byte what a harmless history leaves, so
  the only safe rule is to silence the hospitals in the harmless case too.
- A restored study that is pending keeps the summaries that it had, also from a site in doubt.
- A machine that takes over charges the other's studies at the most that they could have cost, so it can hold a study that the other
  would have answered. The true costs would have to travel, sealed, with each answer.
- An answer that passes the lease's check just as another machine takes over can be missed by that one's catching up. The window is one
  claim among the coordinators, and needs both machines to be running.
- A study whose table the answering machine has lost waits while the other machine is stuck, since that may have it.
- Approvals and rejections of single studies are not in the log.
- Under a new authority, a new machine cannot check old signatures. It takes old withdrawals and policies as standing, until a person
  there runs `site rejoin` and edits the policy.

## Two faults beside it

- **`node_starts_during_withdrawal`.** A starting node took `site withdraw` for a running node, and exited. A command now holds a second
  lock throughout, at which a node waits. The test holds the command's call until the node has met that lock.
- **An answer orphaned by its coordinator.** The new start-up shifted the simulator's random draws, and a takeover test failed. The fault was
  old: a coordinator that died within 10 ms of accepting an answer cost the study 2.5 s, or 4.3 s if it paused, in 1 of 30 seeds before
  the change and 3 of 30 after. Peers now settle the claims of a silent coordinator, and the worst of 30 seeds is 0.2 s and 1.1 s.
