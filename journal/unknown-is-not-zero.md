# Unknown is not zero

## The problem

Five outside scripts trusted something old about a site. A restored registration gave 300 rows for 6,000. An earlier release's counts left out 92% of a hospital's drug records.
A witness's count of sites was made up by a newcomer, or was missing and read as 0. In each, a study met a rule of 80% with 33%, or published as complete without a hospital.

## Registrations

A registration now records the protocol and the last restore under which it was made. If either has moved on, its entry is stale. That one fact does three jobs:

- A site already registers again whenever its entry changes, so it needs no new rule.
- A stale profile bounds no cohort, so the site counts at its whole table.
- After a restore, the site counts at its largest noted size. The size in its own calls becomes such a note.

Our first version had a site register while the network still awaited `network confirm`. It was refused, and stopped answering `site rejoin` meanwhile, which an old test caught. It now waits for the network to serve.

We first meant the site to register again when the coordinators' protocol changed. That misses a site whose first poll already reaches an upgraded coordinator, and does nothing for restores.

A table that grew after the backup, at a site that is offline, and whose note the homes have lost too, still counts at its old size. Nothing that is running knows better.

## The list of sites

| Option | Result |
|---|---|
| `network confirm` always lists every enrolled site | Not built. It does nothing where the network serves without `confirm`, and every site that was enrolled and never joined would hold studies up after each restore |
| Count the sites when the restore begins | Not built. By reading, a second restore counts the first one's newcomer. That case is now a test |
| Send every name with each tally | Not built. It is some kilobytes in every poll at 1,000 sites |
| **A digest of the names** | Chosen. The witnesses that had heard of most sites must have the digest of those that the homes knew, with any that brings a tally from before |

A digest shows only equality. So a site that joined in the last moment before the outage, and that no witness heard of, now costs a `network confirm`.
The authority's list is kept, so a witness that calls after `confirm` can still have it listed. A restore that an earlier release settled keeps its verdict, or the upgrade would stop the network.
