# Segments

How does an answer get from its site's coordinator to the study's driver? [Streams](streams.md) has the measurements of both changes at 1,000 sites; they were not timed apart.

## The problem

Every answer became a loose file on every coordinator, and a claim that a majority had to grant. Claims needed ballots, recovery after a restart, and adoption when their holder died.
At 1,000 sites each coordinator wrote, hashed and deleted 2,800 files a study, and each late version unpacked a thousand more. A native module existed only to make that bearable.

## The choice

The home packs the summaries that reach it together, and sends the pack to the driver. One segment of a round is on its way at a time, so a slow link makes them larger.
It waits 0.1 ms for each site that has yet to answer: 0.1 s at the start of a round of 1,000, and nothing at its end. One read of the ledger checks the leases and certificates of a whole segment.

- **The driver decides between two answers from one site,** by keeping the first. That replaces the claims. Around a change of driver both may be accepted, and a round still counts one.
- **Every coordinator still hears who has answered,** by gossip. So any can show progress or take over, and the scheduler is unchanged.
- **A segment is an ordinary file of the ledger.** Finding it on a peer, asking again when a majority lacks it, and deleting it needed no new code. A worker reads a slice of it, and checks that against the summary's own hash.
- **Score's segments are synced on a majority before the site is told,** also for a duplicate, whose first home may have died half-way.
- **A version keeps a segment as it is,** if that is large and it uses every summary in it. The rest are packed again, so nothing stays of a site that withdrew. This is why a study keeps 44 files, and not 13.

Disk writes fell to about a third, and the threads' time by nearly half. The event loop's did not fall much.

## What the simulator changed

"To the driver alone" failed twice.

| Case | What happened | Now |
|---|---|---|
| Two coordinators cannot talk, and both reach the third | Each took itself for the driver. Neither could fetch the other's segments, a majority lacked them, and sites were asked again for ever | Gossip says whom each hears. While they differ, a segment goes to all |
| The driver is also the home, and is paused | A third of the round's answers were lost, and the study took 3.3 s longer, for a limit of 2.5 | A summary of up to 64 KiB also goes to the next driver. A larger one is still asked for again |

The second copy of everything would have raised the traffic between coordinators by about a fifth, by our count. Most of the bytes are in the large summaries.

## A bug that was found by reading

A site that has lost its record asks what its Score summaries cost. That looked only in versions' packs and in loose files, so a summary in an open round's segment was charged the most.
It now looks in the segment too. A Score round that closed with no version is still charged the most, as it always was once its files had been collected.

## Not done

| Idea | Why not |
|---|---|
| Keep a version's packs on a majority only, for 27 MB at each | The ledger copies every named file to every replica, and catching up rests on that. One lost disk would leave some files with one copy |
| Count an answer to Score only once a majority has its envelopes | The driver counts it a round trip sooner. If its home dies just then and the driver is later lost, a late version keeps the published batch, and opens the late site alone |
| Skip the hash of a segment that was only just written | Checking files is a quarter of the threads' samples. It is also what repairs a damaged one |
