# A mark stands for the whole history

How can a few bytes that a member keeps show the loss of any record that came before?

## The problem

A mark named the last important record, and a ledger that had that record passed for whole. That fails in three ways, of which a tester showed two.

- The last record is written again, as homes do with decisions.
- The lost record is of a kind that nobody had listed as important.
- A replica that was refilled has its records in the order of their hashes, so its "last" may be any.

## The design

Records are lost only at a start from disks alone. Between two such starts the set only grows, so its size stands for it.
Before it serves any call, each start writes a record with the number of lasting records that it found.
A mark holds the present number, and the last start after which that rose. A ledger has the mark if it has that start, and the next start found at least so many.

Every kind of record is lasting unless it is listed as upkeep, so a kind that is forgotten errs towards stopping. Decisions and lists of coordinators are counted apart, against the present ledger, since homes rightly write them again.
The mark still names the last lasting record. That catches a machine that went back with its memory, and so made no start, and it is all that the marks of earlier releases hold.

| Option | Why not |
|---|---|
| Name the last record that no home can write again | It mends only the first way. A site also writes its registration again |
| A count alone | Writes after the loss carry it past the mark |
| A hash of the set | It shows equality, and a ledger must be shown to hold a superset |
| A chain of checkpoints in the ledger | A write to a majority before each answer that follows a write |

These were weighed by reasoning, and none was built.

A start's record was first in MessagePack. Five fault tests then failed, as their rig reads each record as text. It is now JSON, like most others.

## What it costs

One record for each start from disks, and one pass over the records before a coordinator's first answer.

## What remains

Old disks may close a study by themselves before the first call, which adds to the count that the start finds. A loss of no more records than that then rests on the named record, as before.
