# A coordinator with a narrow link

## The problem

With 1,000 sites and one coordinator's link at 5 Mbit/s, a study of 0.4.0 took 40 s in place of 16, and seven healthy sites were marked absent. Sites left a coordinator only when a ping was late,
and went back 10 s later, when the idle link answered a ping at once.

We first tried to show it with 60 sites and could not: they ping after 0.2 s, and so did move. A thousand wait 3.7 s. So the runs below have 24 real sites with the timing of a thousand
(`tests/promises/as_if_large.py`), behind relays, and the busiest coordinator's link cut in proportion, to 0.12 Mbit/s.

## The design

A site polls again as soon as it has read an answer, so that gap measures the link, through any proxy. Each coordinator takes the median over its sites (`cluster/link_gauge.py`), and uses it twice.

- **To excuse.** Twice the reading is added to the silence that a site is allowed.
- **To move.** If its worst reading of the last five minutes is over 0.5 s and four times the median coordinator's, it tells its callers to leave, as it does for a slow disk. It also stops sending requests with its polls' answers.

| Three runs each | First study on the narrow link | Second | Sites marked absent, in all six | Sites that missed planning |
|---|--:|--:|--:|--:|
| Pings alone | 21 to 27 s | 13 to 50 s | 3 | 49 |
| Excuse only | 47 to 67 s | 13 to 38 s | 5 | 10 |
| Move only | 13 to 14 s | 7 to 8 s | 0 | 7 |
| **Both** | 12 s | 5 to 8 s | 0 | 0 |

The study before the fault, which was each network's first, took 7 to 11 s. The machine was busy, and every study had `wait_s = 0`.

## Not built

| Option | Why not |
|---|---|
| Each site times its own transfers | It cannot tell its own link from the coordinator's without trying the others, and a thousand such handshakes have [taken the network down](coordinator-routing.md) |
| The socket's queue, or TCP's own figures | A proxy or a load balancer hides them |
| Comparing with the quickest coordinator, as for disks | One with no sites has no delay, so all would be sent back to the narrow link |

## Limits

It needs five sites at the coordinator, and three coordinators. Sites try the link again after five minutes, so one study in that time can be slow. It has not been run with 1,000 sites.

## With many studies at once

The figures above are for one study at a time. The loaded test (`tests/promises/test_hospital_life.py`) had never passed: polls still reached the narrow link, or healthy sites were marked absent.
We found these causes by logging each reading and each site's moves, and by reading the code. They were mended together, so we have no figure for each alone. The first four have deterministic tests.

| Cause | Remedy |
|---|---|
| A site left, but its calls that were already on the link stayed there | Leaving makes those on the next coordinator too |
| The gauge learns of a stall only when it ends, and by then its sites counted as offline | While most of a coordinator's sites are away, they are excused for up to three beats |
| A reading needed five fresh gaps, and a site that has left gives none | A site's last gap counts for 20 s |
| A site that left another coordinator went to the next in turn, even the narrow one | Slow ones are tried last, and a narrow link last of all |
| A slow disk took one coordinator out of the median, so the narrow one was the median | Links are compared first, and a narrow one stays so while it is above the median |
| The last sites got 3 s once the rule was met, whatever the link's delay | The delay is added |

The test then passed in four runs of five, and every promise held in all. In the other, on cores so crowded that the median write took 1.7 s, one poll reached the narrow link, though no site was absent. So it was marked as an expected failure.

## A site that holds a study

The loaded test of a bad link once found a site absent that had held the study for approval. We suspected the link. But that test excused a hold only if some status that it read had shown it,
and a study with `wait_s = 0` can publish without one. An analyst could no more tell that site from a lost one. A version's reason now says that the site held the study, and the test excuses that reason alone.

## A further cause

A site that left a slow disk could [move to the narrow link](bugs/site-moves-to-narrow-link.md). Before that was mended, one run of the loaded test marked three healthy sites absent.
After it, two runs of three met both goals, and the third marked four sites absent, all at a load of 75 to 85 on 32 cores. [The last cause that we found](bugs/slow-sites-hide-a-narrow-link.md) was in the gauge, and the test now passes with its first limits.
