# Reads, and the stall at a pause, on separate machines

This supersedes the sections on readers and on a pause in [coordinator-speed](coordinator-speed.md). Reads should have a p99 of 20 ms, and had 33,
or 82 with a coordinator down. A paused coordinator should stall calls for 0.5 s, and stalled them for up to 1 s. **Both are nearer, and neither is met.**

Three coordinators and the load generator had four cores each. Meridian's 40 sites, at a twentieth of their rows, shared two more machines.
A run is 300 readers and four distinct studies 7 or 8 s apart, so over twice the week's rate, and about 5,000 reads. Between runs of like code,
p50 moved by 2 ms and p99 by up to 12, so small gains cannot be seen.

## Where a read's time goes

| Part | p50, ms | How we know |
|---|--:|---|
| The round to a majority | 2.7-3.1 | Timed in the coordinator. These machines' tunnels make it nearly all round trip |
| The caller's own round trip | about 2.5 | Taken to be the same |
| The load generator's processor time | about 2 | Its total, over its reads. Its lateness was 0.2, and 2 at p99 |
| Sending 120 kB, and not a pending state | 2.3-4.6 | Published against pending studies |
| Making the answer | 0.06 | Timed |
| All | 9.5 | |

So the floor is two round trips and the caller, about 7 ms. One round trip would need a lease, and so a clock, which we still refuse.

**We had blamed the file threads and big summaries.** In 90 s of the full week, a coordinator held the interpreter 18% of the time, file threads
hardly showed, and the profile was flat. Bounding a new cohort and framing its question take 30 to 50 ms each, but come once a study: too seldom for a p99.

**With one down, it was the collector.** Every read asked the dead peer, dialled it, and failed. Each failure left a cycle of exceptions and frames, and
every 3.5 s the collector stopped the process for 20 to 100 ms. With only one peer left, its pauses count too.

| Change | Its own gain |
|---|---|
| A refused connection stands for 50 ms | Collections in 40 s: 10, to 2 or 3 |
| A peer that is long gone is asked only if the rest are slow | Collections: 4 in 35 s, so no further gain that we could see. It also covers a peer that is silent and does not refuse, which we did not time |
| Collect after 2,000 allocations, not 20,000 | The longest collection: 27-33 ms, to 7-9 (once 23). In all they take 106-161 ms in 35 s, against 67-100 |
| Compress results, once each | A published study cost 4.2-4.6 ms more than a pending one, and costs 1.0-1.8. It is 23 kB, which matters more to a distant reader |
| Three fewer passes of the event loop: no task for an instant answer, no callback between a reply and its waiter | Not timed alone |
| **Lost:** let sites through the turnstile one in eight passes while their queue is short ([patch](paths/slow-turnstile.patch)) | p99 25.9 with it and 21.3 without; with one down, 34.2 and 25.0 against 30.5 |

| p99, ms, for each run | Three up | One down |
|---|---|---|
| Before | 28.6, 40.7; and 23.0 at an earlier commit | 55.4, 48.2 |
| As shipped | 21.3 | 30.5 |
| With the lost change too | 25.8, 25.9 | 31.7, 26.5, 34.2, 25.0 |

The last row's first runs lacked one or two of the small changes. With three up, the gain is within the noise. We think that what is left is the moment when
40 sites answer a round together, and the tunnels' own tail. Sites also ping during each held poll, about as often as analysts read; making that rarer
would delay studies at a pause, and we did not try it.

## A pause

Each coordinator in turn was frozen for 3 s, with its etcd, while probes submitted and cancelled four studies a second. We traced every part of the slow calls.

**We expected etcd's election,** since 0.73 and 1.02 s are just the times of our eighth and ninth attempts at a decision. But the longest decision took 0.44 s.
The slow writes had no one slow part:

1. The caller waited 0.15 s, pinged, and waited 0.17 s more. Only then did it start on another coordinator.
2. At that same moment a third of the sites moved too, and the studies that the election had held up all opened. For half a second each round to a
   majority took 80 to 200 ms, in place of 3.
3. A cancellation is five or six such rounds, and twice that if it loses the race with its study's first stage.

So a person's call no longer waits for a ping. After 0.12 s and twice its usual time, it also goes to another coordinator, unless its answer has begun to arrive.
Where all calls are slow the usual time grows, so a busy network is not asked twice. Sites keep their pings, and no timer of an epoch changed.

| Twelve pauses; the longest call of each, s | Reads: median, worst | All calls: median, worst | Pauses with a call over 0.5 s |
|---|---|---|---|
| Before | 0.37, 0.88 | 0.49, 0.89 | 6 |
| After, twice | 0.20, 0.39; 0.18, 0.24 | 0.41, 1.30; 0.41, 0.74 | 2; 2 |

Those two runs had the lost turnstile, and tried etcd every 40 ms. We ship every 70 ms for 0.7 s, which closes the gap after the seventh attempt and adds no load.
The 1.3 s came in mid-pause, when both survivors were saturated for a second, and second opinions then add to the work. The probe is some seventy times the week's rate of studies.

On one machine, `benchmarks.promises --hosts` with 16 pauses, cuts and unplugged cables gave a longest call of 0.41 s, and passed every check.

**The 2.1 s at a return from a power cut did not recur,** in 12 power cuts on one machine (0.37 s at worst, with part of these changes) or nine restarts on separate
ones (0.78 s). Its cause is unknown. We suspect two etcd members that each wait a second for the other as they start, and changed nothing on a suspicion.
