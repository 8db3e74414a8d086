# A thousand sites on a thousand machines

One run, at `7765264`, after the changes in [own-slowness](own-slowness.md). Three 8-core coordinators and a client faced 996 one-core machines, of which four
held two small sites, since 1,000 machines in all was the limit. There were 200M rows, a round trip of 40 ms, and 100 Mbit/s for each machine, the coordinators included.
About 25 sites were down and 25 to 35 were 2 to 10 times slow at any time. The rule waited 2 s, so that it hid nothing. Machines differ twofold.

| Target | Measured | |
|---|---|---|
| Every healthy site in version 1 | In all 27 studies that published | Met |
| One study within 15 s beyond the rule | 26.3 and 22.5 s | **Missed** |
| 50 studies in 10 minutes | 24 had published after 364 s, and we stopped at 375 s, when the machines' time ran out | **Not shown, and behind the pace** |

All 27 passed their audits, and 26 intervals held the truth. The other missed by a tenth of its half-width. The sites were started first, and all were
online a minute after the coordinators.

## The roofline

| For one study | Amount | Least time |
|---|---|--:|
| A coordinator's link, outwards | 333 Score requests of 49 kB | 1.3 s |
| Its event loop | 2,080 answers, of which it takes a third and copies the rest | About 2 s |
| Its disk | 1,000 summaries, synced together | 0.2 s |
| Combining, on one core | | 2.2 s |
| The slowest healthy site of Map, curvature, gradient and Score | | About 8 s |

The first two overlap each other and the sites' work, so the present rounds have a floor near 12 s with no faults. A burst has no such chain. Its floor is the
coordinators' loops and the largest sites' Score passes, each about 2 to 4 s a study, so 100 to 200 s for 50.

## One study

Seconds, from the coordinators' logs. Each round includes planning the next.

| | Starting | Profile | Map | Curvature | Gradient | Score | Combining and storing | In all |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The network's first, with no faults | 1.1 | 5.1 | 5.7 | 1.8 | 1.6 | 2.7 | 3.4 | 21.3 |
| With faults | 1.0 | 3.2 | 4.5 | 2.1 | 5.7 | 9.0 | 2.7 | 28.3 |
| With faults | 0.3 | 1.3 | 3.2 | 4.4 | 3.4 | 11.9, with the next | | 24.5 |

With no faults, 1,000 sites take their request, score 200M rows and are heard in 2.7 s. With faults that round takes 9 s. Among 25 slow sites one is nearly always
large, and a site must take three times as long as its peers before it is passed over. The gradient round pays the same, or 3 s for a site that has just died.
So the miss is mostly the price of being sure that a site is unhealthy, paid in each of five rounds, and not the coordinators' cost.

## The burst

We expected the coordinators to be the limit, as they had been. Their event loops were 50% busy on average, and near 90% only while two dozen rounds of 1,000 sites were open together.
They reached 1.4 GB, of which 1.1 was taken while the sites joined. Yet the first study took 132 s, and the rest came about ten seconds apart.

A look at the pending studies showed why. Every open round had been answered by all but one to four online sites, and **the same three kept recurring**. The schedule
had slowed them 6.9, 9.2 and 9.8 times. Their tasks were queued, and a queued task at a site that is moving is waited for. All eleven `straggler` lines up to then named
sites that were truly slow, but they were too few, and a site was soon cleared again.

Our reading is that the heartbeat is too coarse. Above 300 sites, a busy site is heard only once a beat, which is 3.3 s here. A peer's 1.5 s Score is then timed at 3.3 s or more,
and a slow site's is timed a beat short, so "three times its peers" becomes nine or ten. `python -m journal.paths.slow_backlog` has 24 studies at once, in virtual time:

| Seconds, with one site slower by | 1 | 5 | 7 | 10 |
|---|--:|--:|--:|--:|
| A beat of 1 s, as at 40 sites | 87 | 87 | 88 | 88 |
| A beat of 3.3 s | 95 | 152 | 99 | 102 |

That shows the blind spot, and that small networks lack it. It is narrower than the real one, so it may not be the whole cause. With tasks of one cost, the model showed nothing.

**Not fixed then; see [reported-seconds](reported-seconds.md), which also rewrote that model.** Shifting the estimates by half a beat would trade this for healthy sites left out, and we had no machines on which to see how many. The sound way is for a site to say,
with its answer and in its heartbeats, how many seconds it has computed. Peers' times would then be exact at any beat, and three times could perhaps come down as well. It adds to
what leaves a site, so it needs a look at what such times disclose.

## What the rehearsals could not show

With ten sites to a core every task was ten times longer than a beat's blur, so stragglers were found, and the Score round's length was put down to the shared cores.
A rehearsal with a hundred sites, one to a machine, and the beat of a thousand would have shown this for a tenth of the cost.
