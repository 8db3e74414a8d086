# The check of release 0.7.0's promises

Someone who wrote none of the product recorded clients while nodes failed, and checked the record against [each promise](../docs/promises.md).

**On the release candidate, `9faba077`, no promise was found broken** in 22,053 calls and 168 faults. An earlier run found envelopes that were kept too long, and that is fixed.
The second checker still exits with a failure in every run, on [two rules that the manual does not promise](#is-a-new-plan-a-broken-promise). The runs are short, and shared five busy cores, so they do not show that the goals for waits are met.

## The runs on the release candidate

| Run | Tool, seed | Network | Calls | Faults | Versions (audited) | Compared by digest | Verdict |
|---|---|---|---|---|---|---|---|
| 6 | Second, 831 | 3 coordinators, 6 OMOP sites; all six designs; 5 screens; 6 refreshes | 2,858 | 32 | 42 (15) | 13 | Only new plans: 4 versions, and 19 reads |
| 7 | Second, 832 | 5, and 7 flat sites, all sealed; 3 series | 3,646 | 33 | 67 (15) | 2 | Only new plans: 1 version, and 3 reads |
| 8 | `benchmarks.promises --hosts`, 833, with a probe's study every 2 s | 5, and 8 flat sites; 7 series | 13,886 | 22, and 65 at sites | 46 (46) | 31 | All 40 pass |
| 9 | Second, 834 | 5, and 6 OMOP sites; all six designs; 2 screens; 3 refreshes | 1,663 | 16 | 28 (10) | 4 | Only new plans: 4 versions, and 19 reads |

| Struck | By |
|---|---|
| Coordinators | Kills, pauses and power cuts, of a minority or of all; a lost region; cuts both ways, one way and of some links; lost packets; skew; slow and full disks, of a minority or of all; old, empty, damaged and restored disks; lost keys; a rolling restart; shrinking and growing |
| Sites | Kills, pauses, power cuts, skew, slow, full and empty disks, zeroed blocks, withdrawals, and all reconnecting at once. Of the nine refreshes, one was killed and three lost power |

Every read of an earlier round that run 6 or 7 flagged had a later `plan`, and the stricter rule on plan and round passed in all four.
Of 89 distinct intervals with a known truth, 86 held it, and the worst was 2.3 standard errors off. They share their patients, so that is no measure of coverage.

**Waits were long.** In run 8 the probe waited up to 18 s around a minority's fault, and 25 s around a kill of all. The cores were so short that the recorder itself stalled for 15 s of that spell. One study was pending for 439 s.
In run 7 an export took 4.2 s at a sound coordinator, just after another was killed. The cause of [such slow exports](check-of-streams-and-designs.md#the-finds) is still not known.

| Promise | Checked |
|---|---|
| Nothing acknowledged is lost, stale or partial; a version never changes; one key, one study, one ending; every study ends | In all four runs |
| One summary a site, from one round; an offline audit gives the same bits | In all. Summaries were recomputed from clean tables only in run 8, and so for no OMOP study |
| Absences are marked, and the coverage rule holds; a site logs what it sent | In all |
| A study keeps its extract, and a later one uses the new | In runs 6 and 9, for 387 sites' counts |
| A minority's fault fails no call elsewhere; envelopes are deleted | In runs 6, 7 and 9 |
| Summaries have one size; the client fails over by itself | In run 8 |

**Not checked:**

- What [a client's record cannot show](../docs/promises.md#what-a-clients-record-cannot-show), such as that nothing but summaries leaves a site.
- Separate machines, more than 8 sites, a rolling upgrade from 0.6.0, web proxies, revocation, `--repeats` and `--cold`.
- An OMOP site large enough for child processes, a refresh that lasts more than seconds, a refresh of a flat table on this commit, and a screen that needs approval.
- Whether the estimates of matched studies, grace periods, values and screens are near a truth. The tables give none for them.

## The tools

`benchmarks.promises` has 40 checks, and flat tables only. The second recorder and checker are those of [the earlier checks](check-of-streams-and-designs.md), which use only the commands and HTTP.
[This patch](paths/outside_recorder.patch) has what they gained. No rule was eased.

- **Load:** six OMOP designs (every stay, matching, strata, a grace period, an ATLAS cohort as the entry, and a value with a count), and a screen of three arms.
- **Refreshes:** each hospital has three extracts, a quarter apart in size. A refresh is left alone, killed, or loses power during or just after it.
- **Faults:** each node has its own ext4 image and clock, for power cuts, stalls, full disks and skew. A lost region takes a minority of the coordinators, with their disks, and a third of the sites. All sites are killed at once, or cut off and let back at once.
- **Rules:** a site's rows are those of the extract that the result names, by a clean network's count. A study sent after a refresh uses it. One that all sites shaped gets the same digest afterwards, when the sites are put back to its extracts.

## The runs before the last fixes

| Run | Product as of | Tool, seed | Network | Calls | Faults | Versions (audited) | Compared by digest | Verdict |
|---|---|---|---|---|---|---|---|---|
| 1 | `f10aeac9` | `--hosts`, 801 | 5 coordinators, 8 flat sites | 16,331 | 34, and more at sites | | | **Stopped, with no verdict.** Other work starved its cores, and 13 studies published in 7 minutes. The checks of order pass on the part that was read |
| 2 | `edb27557` | Second, 811 | 3, and 6 OMOP sites; 4 screens; 12 refreshes | 3,141 | 38 | 61 (15) | 25 | **Failed:** envelopes were kept. Also 7 flags for new plans |
| 3 | `f08c279a` | Second, 812 | 5, and 7 flat sites, two unsealed; 12 series; 2 refreshes | 4,403 | 36 | 108 (15) | 0 | 1 flag for a new plan, and 1 for a study that rightly failed |
| 4 | `f08c279a` | `--hosts`, 802 | 3, and 8 flat sites | 8,948 | 17, and more at sites | 45 (45) | 18 | All 40 pass |
| 5 | `56bdbcd5` | Second, 813 | 5, and 6 OMOP sites; 1 screen; 7 refreshes | 2,696 | 29 | 36 (15) | 15 | 5 flags for new plans |

The study that failed required a site with 9 eligible patients, and said so, as [the manual](../docs/rounds.md#how-a-site-counts-in-the-shares) promises. The second checker flags any failure but a withdrawal's.

## Envelopes that outlived their study

The manual says that coordinators delete a Score round's envelopes when the study closes. In run 2 a coordinator still had them two minutes later. It had been paused while the round was answered and closed.
It can prune a closed round while it copies an answer's file, and only then append the answer to that round's log. Pruning looks only at rounds in memory, so the log would have stayed until a restart.
A test in the simulator shows that. The answer is now put back in memory just before it is appended, and the next pruning deletes both.

A trial of upgrades found another fault, also fixed. After a restore with a site down, an operator who held no mark could never open the network, since a restored ledger has none to give. `network confirm` now counts without one.

## Is a new plan a broken promise?

No. The second checker has two rules that a new plan breaks, and they were left as they are.

| Its rule | Why that is no promise |
|---|---|
| A later version answers the same round | The promise is that *each* estimate have one summary a site from one round. The rule is from an older manual. That of 0.6.0 already said that a published study may be planned again |
| A pending study's `progress.round` never falls | It is 0 whenever no round is open, and `progress.plan` rises at that moment. The reader sees a later state, and not a stale one. The manual now says so |

A line in a log does not show that a new plan was sound, so both checkers now test what is promised instead. The pair of plan and round never falls. A version from another round has a logged misfit,
shares no summary with the version before, keeps every earlier site in all its rounds, and adds a site that had missed planning. Every flagged version passed these.

## Why calls paused for 3.3 s

The coordinators were waiting for a processor. Five of them, eight sites and the recorder shared five busy cores. The same twelve faults and load ran twice, while the kernel's count of each event loop's time in the run queue was sampled.

| | As in the earlier check | Coordinators first, and sites only on idle cores |
|---|---|---|
| A loop's share of time running; waiting for a core | 22 to 30%; 46 to 61% | 28 to 38%; 19 to 25% |
| The median write; the median read | 1.04 s; 0.14 s | 0.14 s; 0.02 s |
| The longest call while one or two were paused or unplugged | 2.8 s | 0.54 s |
| The longest at a kill, a power cut or a lost machine, with the return | 6.9 s | 1.07 s |
| The longest at a one-way cut | 2.4 s | **6.3 s** |

We first suspected the new epoch that admits a coordinator, but with processors a return costs little. The 6.3 s was the machine's one disk: all five coordinators logged `its disk does not answer`, and the stall outlasted the cut by 5 s.
What stalled it is not known. So the goal of 2 s for a death or return was met once coordinators had processors, and that of 0.5 s for a pause was just missed. Each column is one run. Nothing was changed for this.

## Digests that are sure to be compared

`test_nemesis` needs studies that no site missed a round of. No coverage rule makes planning wait for over half of the patients, so while files are being zeroed at every site, that is luck.

| Option | Result |
|---|---|
| Repeat the last faults until two such studies publish, at most eight times | On overloaded cores it used all eight, and 454 s. It can still fail by chance |
| The same with no cap | Not built. It cannot fail, but has no bound on its time |
| **Keep a study of one site pending, since no round can close without it. After the load, strike one study of every site, alone** | 357 s beside that run. Of 15 versions compared, 9 were made during a fault. The lone study is asked again if a site misses a round. In three runs it was not |

It is weaker in one respect: a study of every site that is compared after damage at sites now comes only by chance.

`clients_fail_over` excuses a write while every disk is full. That is right: the manual tolerates a minority of full disks, an export is logged before it is sent, and no read is excused.
