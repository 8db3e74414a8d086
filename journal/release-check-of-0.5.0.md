# The check of release 0.5.0

Does the release keep its promises while nodes fail under load? A model that wrote none of the code, and did not read it, listed the promises of the project's goals and its manual.
It then ran two checks, once each and side by side, at commit `c73a6743`. They shared 32 AMD EPYC cores with other work, at a load average of 45 to 70, so their timings say little.

| Check | Studies | Result |
|---|---|---|
| [`omop_fault_check.py`](paths/omop_fault_check.py), which that model wrote from the manual | OMOP tables, sealed sums, 61 outcomes each | Passed all 30 of its tests |
| [`benchmarks.promises`](../docs/promises.md) with seed 303, which [failed last time](waiting-to-seal.md) | Flat tables | Passed all 38 of its tests, but missed the targets for how long a call may wait |

Later commits were not checked, including `7ebbd27b`, which changes how a site's refusal is counted.

## The OMOP check

```sh
python journal/paths/omop_fault_check.py record DIR --seconds 380 --seed 4
python journal/paths/omop_fault_check.py check DIR
```

The script deploys five coordinators, with etcd 3.4.16, and seven sealing sites, by the manual's commands. The sites have 24 to 9,000 patients, and differ in case mix, units, file format and version of the CDM.
The smallest can contribute only if it seals.

Three analysts keep five studies pending. Each study has a main outcome, 36 secondary outcomes and 24 negative controls. Three of the five wait for every site, and two have a coverage rule.
Each is sent to two coordinators at once, and then once more. Five readers each ask one coordinator. Every call and answer is recorded, and the checker reads only that record, the sites' release logs and the synthetic truth.

| What happened | Count |
|---|---|
| Faults at coordinators | 18. Once each: one killed, one paused, a machine replaced, and one added and another removed, with the sites accepting 30 s later. Twice each: two killed, all five killed, two paused, one restarted, one disk emptied, two emptied, and a stale backup restored |
| Faults at sites, meanwhile | 26: 8 kills, 4 pauses, 3 restarts, 4 emptied `data` folders, 3 losses of both `data` and `record`, and 4 refreshes with more patients |
| Calls | 15,630, of which 13,017 got 200, 380 got 503, and 2,233 got no answer. Readers go on calling a dead coordinator |
| Studies | 62, of which 54 published and 8 were cancelled on request |
| Versions | 66, of which 16 had unsealed sites after the change of coordinators |
| Sites in those versions | 446 `included`, 14 `absent` and 2 `not_estimable` |

### The promises

None of these was broken.

| Promise | Stated in | How it was checked | Cases |
|---|---|---|---|
| Nothing acknowledged is lost | Brief, README | No read of a known study or version gets 404. At the end, all five coordinators list every study in one order, and give the same bundle of each version | 12,196 reads; 66 versions |
| Readers see the latest estimate | Brief, README | No read shows less than one that ended before it began | 12,196 |
| No estimate is partial | Brief, README | A published answer has its main parts, and every outcome and control. Any other answer has none | 12,196 |
| One summary a site, from one round | Brief, README | A bundle's summaries hash to the listed ones, and its request to `round`. None serves two sites or rounds | 446 summaries |
| An estimate recomputes bit for bit | Brief, README | `fedeffect audit --digest`, with the digest that readers saw | 66 |
| A retry counts nobody twice | Brief | A site's rows, and the total, are within six deviations of the noise from the true cohort of the extract that the result names | 512 |
| No site is silently dropped | Brief, README | Each is listed once. A missing one has a reason and a warning, and is `absent` only under a coverage rule. Only the smallest may be `not_estimable`, if it was late or others did not seal | 66 versions; 16 missing sites |
| A summary's size does not grow with rows | Brief, README | A version's sealed Score summaries have one size | 66 |
| The coverage rule holds | [Rounds](../docs/rounds.md) | True counts meet the share and `required`, and nobody is seen absent before `wait_s` | 66; 12 |
| A version never changes, and late sites only add | Rounds | All reads of an estimate agree. The next version keeps the round and the contributors | 2,798; 12 |
| Faults change no digest | Rounds | A study that every site planned and sealed is repeated alone afterwards | 4 |
| One key names one study, which has one ending | [API](../docs/http-api.md) | Raced and repeated submissions get one id. An ended study keeps its state | 176; 3,554 |
| A fault shows only as "try another" | API | No undocumented status | 15,630 |
| Studies resume, and coordinators return | [Replication](../docs/replication.md), [operating](../docs/operating.md) | Every study closes without failing. All coordinators are healthy within 120 s of each fault's end, and no node dies by itself | 62; 18 |
| Only a change of coordinators stops sealing | [Sealing](../docs/sealing.md) | Outside that change, a version has an `opening` and no `unsealed` site | 48 |
| New studies use refreshed tables | [OMOP sites](../docs/omop-sites.md) | The extract is no older than the one in place at submission | 130 |
| A site's log has all that was used | [Promises](../docs/promises.md) | The log passes its own check and has each published summary, even after `record` was lost | 446 |

### Against the truth

| 95% intervals | Held the truth | Had no interval |
|---|---|---|
| The main outcome's risk difference; its hazard ratio | 66 of 66; 66 of 66 | 0 |
| Secondary outcomes' risk differences | 2,298 of 2,376 (96.7%) | 0 |
| Their hazard ratios | 2,145 of 2,202 (97.4%) | 174 |
| Negative controls | 1,541 of 1,584 (97.3%) | 0 |

The studies share their patients, so these cases are far from independent. They would show a gross error, and do not measure coverage. The limits were set in advance: 85% for each of the last three rows,
and a main estimate within its interval's width of the truth.

## The flat check

```sh
python -m benchmarks.promises local DIR --coordinators 5 --faults 12 --seed 303
```

All 38 [tests](../docs/promises.md#what-the-checker-tests) passed, including `faults_drop_no_site`, which failed last time. Two had nothing to test: `cold_runs_agree` needs `--cold`, and `the_cut_off_do_not_answer` needs a partition.

| What happened | Count |
|---|---|
| Faults | 16 at coordinators and 200 at sites, in 955 s of load |
| Calls | 60,880: 53,675 got 200, 57 got 404, 29 got 409, 2,761 got 503, and 4,358 got no answer |
| Studies | 340, of which 219 published and 121 were cancelled, besides the probe's 2,271. There were 120 dry runs and 20 series |
| Versions | 135, all audited. 44 had absent sites, 34 were made by late sites, and 15 were compared with a repeat's digest |
| Summaries | 1,007 recomputed from clean tables. The sites' logs held 24,904, of which 7,423 had been lost and recovered |

**The targets of 0.5 s and 2 s for a call were missed.** They are measured, and fail no test. A call took over 2 s during 6 of the 16 faults, and on return from 4. One paused coordinator cost 1.04 s.
The probe's median read took 0.06 s and its longest 6.5 s. For writes those were 0.58 s and 8.3 s. The recorder itself stalled for up to 6 s, so the run cannot tell the product's delays from the busy machine's.

Pending studies grew to 78 during the faults, and one was pending for 933 s. All had ended within a minute of the last fault. The cause of that backlog was not traced.

## What neither run checked

- That a write was on a majority's disks when it was acknowledged. The runs show only that it survived their faults.
- Power cuts, partitions, lost packets, full or slow disks, and wrong clocks. All nodes were processes on one machine.
- That nothing but summaries leaves a site, that the masks and noise hide a patient, and that the privacy budget is charged rightly.
- Audits on another kind of processor.
- Speed, memory and scale: 8 million rows, 40 to 1,000 sites, and 300 analysts.
- Roles, revocation, renewal, withdrawal, standbys, upgrades, a restore of the whole network, the `paxos` arbiter, the console and reports.
- The accuracy of subgroups, profiles, transfer weights and proxies, and the handling of corrupt sites.

## Finds before the freeze

The script was rehearsed four times on earlier commits, with seeds 1, 2, 3 and 2 again. The model also followed [sealing](../docs/sealing.md) through changes of coordinators with studies pending.
These worked as written: accepting the new list with the largest sites first, the return of the old list, replacing two coordinators of three, `seal = false` below three, and a new envelope key.

| Find | Outcome |
|---|---|
| A recovered release log lacked a published summary, in 4 of 290 cases. Each study had given up its second plan after a change of coordinators | [Fixed](bugs/resumed-round-forgets-summaries.md), with a test. No study of the final run gave up a second plan, so that run does not confirm the fix |
| A site that waited to seal was published as holding the study "for its hospital's approval", though there was nothing to approve | The reason now names both causes |
| If a tiny site accepts new coordinators before the large ones, a study that requires it fails, and one with no rule publishes without it. A study that has already published never gains it | Open, and in the [known issues](../docs/known-issues.md#sound-data-or-studies-can-be-refused). The site is marked in the result |
| A bundle can hold the masked summary of a `not_estimable` site, which the manual did not allow for | The manual now says so |

Two of the script's tests changed after failing a rehearsal, and before the final run:

- The test of one summary a site now allows that masked summary, if it is in that site's own log.
- Repeated studies now run one at a time, as the promise says. When four ran at once, two left a healthy site out of planning as a straggler, said so, and got other digests.
  That site lagged by only about 1 s, but had been paused earlier, and [its charge lasts ten minutes](../docs/scheduling.md#stragglers). That is the likely cause.

To see that the checker can fail, the model doctored a rehearsal's record in eight ways: a 404, a stale read, a missing outcome, a changed interval, doubled rows, an unlisted site, an unmarked absence and a wrong estimate. It caught all eight.
