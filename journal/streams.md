# Streams

How does a site hear of its work, and send its answers? [Segments](segments.md) covers the way on from its coordinator.

## The problem

A site held an HTTP poll, pinged during each one in a small network, and opened further connections for requests and answers.
At 1,000 sites a coordinator had up to 2,000 TLS connections at 0.43 MiB each. At 40, each site sent six pings a second.
A prototype with one WebSocket a site, and no ledger, openings or faults, took 0.5 core-seconds of event loop a study, for 5.2.

## The choice

Each site keeps one WebSocket, and its polls and answers are calls on that. [The manual](../docs/http-api.md#a-sites-stream) has the form.

| Part | Why |
|---|---|
| The stream lies under the dialler's race | Failover, going home, marks and renewal were tuned by earlier overloads, and stay as they were |
| Each call passes the same authoriser | Revocation, a lost ledger and a restore's doubt need no second set of rules. It costs about 5% of a busy loop |
| The home sends pulses, and a site pings only when one is late | A ping is still the second opinion before a costly handshake. An idle site now sends none |
| Messages go in pieces of 32 KiB, and each piece is a sign of life | A poll waits behind its site's own upload, which would otherwise look like silence on a thin link |
| A summary of over 1 MiB goes by HTTP | It is written to disk as it comes, and holds up no poll |
| Cancelling an answer ends the stream | A summary that the hospital has recalled must go no further |
| A reply names the poll that it rests on | A machine refuses for a lost table only on news that has heard of the loss |
| The HTTP poll stays | A site of 0.6.0 needs it to be shown as outdated. A refused handshake also falls back to it, and so learns the cause |

**No summary is compressed.** Profile's 27 kB gzip to 2.6, but the length would then follow the data, and a proxy sees lengths. Padding to a fixed share would still tell whether it fitted.
Its layout was made smaller instead, to about 8 kB. Requests go in gzip, and no longer in base 64.

## What went wrong

- **Pushing without limit filled a narrow link.** At first the home pushed every change, and answered every poll. A poll that crossed a push had an old cursor, and drew the same work again.
  With several replies on their way, the gap between a reply and the next poll also looked short, so the link's gauge saw nothing, and sites stayed on a link of 8 kB/s.
  The simulator missed it, since its links have no bandwidth; a test with real nodes did not. Now at most two replies are on their way, and a poll that crossed one is ignored.
- **A timer is no way to find a dropped tunnel.** The first design ended a stream after 2 s of silence, and doubled that in case the link was slow. Behind a proxy that drops tunnels in silence, the site was then offline for a round.
  Now the stream ends when a ping on another connection succeeds while it is still silent.
- **A pulse proves only the way down.** When a link narrowed, uploads filled the way up, and pulses still got through. So no site pinged, and none could be told to leave, since that goes in a reply.
  In a failed run of the loaded test, six sites stayed for 10 to 33 s, and the two that outstayed the stall's excuse of 14 s were marked absent.
  Now a home that has had no frame for 3 s says so in its pulse, and the site pings. Sending none would have the site cut a stream that is only slow.
- **The gauge missed that link, so sites went back to it.** It took a reading only when a gap arrived, and at most every 0.5 s. Three of the six left within 0.7 s, so we infer that the deciding gap was never read.
  It now reads such a gap when it is next asked. Logged readings also showed short gaps, from sites that had left earlier, outvoting the long ones. Those no longer can.
- **That was not enough.** In the next run, sites stayed up to 22 s, since a receipt now and then got through. A short answer was no heartbeat, so they seemed offline, and the gauge dropped four of their five gaps and read 0.46 s.
  Now every answer is a heartbeat, and the gauge times a site that returns within a minute.
- **We expected idle sites to cost next to nothing, and they did not.** Their beats cost about what polls had.

| Three idle coordinators | Cores in all | Wakings a second, at one |
|---|--:|--:|
| 10 sites | 0.14 | |
| 1,000 sites | 0.52 to 0.57, in four runs | 264 |
| The same, with beats that end on a common tick | 0.40, in one run | 114 |

These are from `benchmarks.speed.coordinator`, on four cores of a machine with a load of about 50. They suggest that much of a beat's cost is in waking the loop, and not in its Python.

## At 1,000 sites

[Where the time goes](where-the-time-goes.md) has the method. This is one run of each, on separate machines whose cores were about 2.5 times slower than the prototype's.
The second had streams and segments, and other changes to the rounds. It had neither the limit on replies nor the common tick.

| At each coordinator | Before | After | Goal |
|---|--:|--:|--:|
| One study, s | 27.3 | 26.6 | 10 |
| Event loop for a study alone, core-s | 16 | 11 to 15 | 1 |
| Threads for a study alone, core-s | 6 | 3 to 4 | |
| Written to disk for a study, MB | 340 behind the queue | 120 alone | 60 |
| Kept for a study | 44 MB in 13 files | 44 MB in 44 files | 25 MB |
| Published in 421 s, with 800 queued | 18 | 17 | 140 |
| Reads' p99 behind that queue, ms | 1,232 | 1,045 | 50 |
| Memory behind it, GiB | 1.6 | 1.4, and rising | 0.6 |

**So every goal was missed, and a user would see no gain at this size.** Our wrong guess was that the cost lay in each answer's handling. This is what stands in the way.

| What | The measurement | What to try |
|---|---|---|
| The loop's cost is by the second, and not by the study | It used 0.31 of a core with no study, and 0.24 to 0.39 during one. So 38 s a study are nearly all of its 11 core-s | Beat an idle site without working out its tasks. Gossip only changes of a site's state. Slow the coordinators' own heartbeats, which cost about the 0.14 above |
| Closing rounds | 12 of one study's 27 s, and 4.4 to 7.2 of those for Score. A late version takes 5 s more | It is the opening and the combiner, in workers |
| Submissions | For the queue's first two minutes, threads took 0.6 of a core and the loop 0.45, under one GIL, and Profile rounds took 60 s. About 800 studies were logged as submitted 1,622 times, probably since the client hedges a slow call | Check a submission in a worker, and do not hedge one that a coordinator is working on |
| Bytes | Sites send 86 to 101 MB a study, and a coordinator takes in 150. On one link of 100 Mbit/s that allows 300 studies an hour | Send less: Score is 41 MB, and Learn 37 to 51 |
| Unexplained | After the submissions, rounds of 36 sites still waited 2 to 20 s, with loops 50 to 75% busy, and memory rose 100 MiB a minute. No answer was computed twice | Run it again with the limit on replies. Count handshakes and `Fedeffect-Slow`: full links may be making coordinators shed sites to each other |

Under the queue the loop's profile is flat: uvloop 29%, pushing work 17%, taking answers 8%, and nothing else over 7%.

**Not explained.** Before those fixes, one run of the narrow link's test on a loaded machine also broke `absences_are_marked` and `coverage_is_honoured`: a result counted a site at 0 rows, and it holds 13. Nobody has traced that yet.

## The idle loop, again

The 0 rows, above, and the narrow link have [their own entry](narrow-links.md#a-site-that-was-absent-at-0-rows). These figures are of one coordinator's loop, with 300 toy sites, which poll as often in all as 1,000 do. Each is one run of 20 s, on a crowded machine.

| | Cores |
|---|--:|
| Ten sites | 0.041 |
| Before acknowledgements; with them | 0.112; 0.109 |
| Polls held for 10 s, with a pulse and its acknowledgement each 1.1 s | 0.062 |
| 2 and 16 sites' calls in a pass of the loop | 0.098; 0.095 |

**Longer polls are the one large gain, and we did not keep them:** [the patch](paths/longer-idle-polls.patch). A site's [watch](witnessed-restores.md) lasts 5 s from its last reply.
With polls of 8 s, too few sites might vouch for coordinators that had all restarted, and publishing would wait for an operator. A pulse could keep the watch only if the home had just read the ledger, and had nothing new to tell.
That changes the argument for revocations, so it needs the decisions' simulator first.

The rest of the profile is flat: writes to sockets 18%, working out tasks 12%, authorising 12%. Skipping the last two for a repeated poll could save a quarter, at the price of a second set of rules.

Two things were changed.

- **Each sighting reached a coordinator from both of its peers, and came back to its maker.** Now a coordinator that hears all the others is sent only their own, which is a third as many. We counted that, and did not time it.
- **A busy loop passed for a slow disk.** A write was timed from the loop, and compared with the quickest coordinator's, which is the idle one. In 13 s of toy studies one coordinator's verdict changed about fifteen times, and often named two of the three.
  Each change sent sites to another home, and studies to another driver. A disk must now be slow for 1.5 s, and beside the median. In a second run the verdict changed twice at most.
