# Where the week's slowest studies lose their time

Its rules were replaced in [the harsh week](harsh-week.md), which also rewrote `paths/week.py`.

## The problem

On separate machines, release 0.1.0 missed the week's target: 49 s beyond the coverage rule at the median, and 152 s at p95
against 120. The slowest came just after the peak, when a coordinator was also killed, and five sites were always frozen or slow.
An hour on real machines cannot be repeated for each suspect.

`python -m journal.paths.week` runs the production coordinators and the sites' scheduler in virtual time. Its sites have
Meridian's sizes, machines that differ twofold, and tasks that cost what [the manual](../docs/performance.md) gave for 0.1.0. Each
row below pools two seeds of 200 studies. A p95 moves by about 10 s between runs that should agree. Nothing was fitted to the
week's figures, and the model gave 61 and 153 s, with 90.5% of patients in version 1 against the real 90%.

## The cause was the queue

With 0.1.0's rules and costs:

| Trouble | Wait, p50 and p95 | Beyond the rule |
|---|---|---|
| None at all | 60, 140 | 60, 140 |
| Three sites frozen | 67, 137 | 43, 120 |
| Two sites slow | 84, 169 | 84, 169 |
| Both | 87, 176 | 61, 153 |
| Both, with three coordinators | 93, 173 | 68, 157 |
| And one of them killed at the peak | 88, 180 | 65, 154 |

**We had expected faults to be the cause, and a network with no fault missed the target.** A study is five barriers, each as slow as
the longest queue among its sites, and by these costs a large site on a slow machine is busy about 70% of the time. The kill cannot be seen. A frozen
site costs 4 s once, since no round waits for a site that is already silent.

## What helped

`--pair 2` gives a site's two tasks a core each, and `--cost 0.6` is about what the sites' tasks cost after their
[own work on speed](site-node.md).

| Sites | Rule | Beyond the rule, p50 and p95 | Complete, p50 and p95 | Patients in version 1 | In the last Fit | Searched, of 6 | Sent curvature, of 5 |
|---|---|---|---|---|---|---|---|
| As in 0.1.0 | `first-release` | 61, 153 | 160, 338 | 90.5% | 83.8% | 5.75 | 4.69 |
| | **`today`** | 49, 124 | 161, 333 | 87.9% | 83.4% | 5.79 | 4.65 |
| | `told-who-is-slow`, with no extra time for them | 43, 113 | 157, 350 | 88.4% | 84.3% | 5.78 | 4.70 |
| `--pair 2` | **`today`** | 17, 50 | 121, 216 | 88.5% | 85.3% | 5.79 | 4.75 |
| | `oldest-first` | 16, 52 | 120, 214 | 88.5% | 85.0% | 5.82 | 4.75 |
| `--pair 2 --cost 0.6` | `every-online-site` | 27, 99 | 121, 244 | 93.5% | 90.7% | 5.90 | 4.89 |
| | `first-release` | 8, 35 | 100, 201 | 90.5% | 87.6% | 5.88 | 4.84 |
| | **`today`** | 1, 28 | 96, 197 | 89.8% | 87.2% | 5.82 | 4.85 |
| | `oldest-first` | 1, 28 | 96, 196 | 89.9% | 87.4% | 5.84 | 4.85 |
| The same, `--share 0.9` | `first-release` | 14, 95 | 96, 201 | 96.8% | 87.9% | 5.85 | 4.86 |
| | **`today`** | 10, 94 | 91, 196 | 96.5% | 87.4% | 5.82 | 4.86 |

- **Capacity did most of it.** No waiting rule reached 100 s with the old sites, not even one that was told who is slow.
- **[Today's rule](stragglers.md#peers-of-its-own-size)** takes a fifth off the tail, for 0.7 to 2.6 points of patients in version 1. The
  rounds that shape the models hear from the same sites as before, to within half a point.
- **Waiting for every online site** would put 3.5 more points in the fit and in version 1, for 3.5 times the tail.
- **A rule that needs 90% of patients** must wait out a large site's freeze. The benchmark subtracts that only if the site was frozen
  at submission, so a freeze that begins in mid-study counts against us. We take that to be most of the 94 s.
- **The complete version** waits for spells of 90 s to end, whatever the rule.

## What we did not build

| Idea | Why not |
|---|---|
| Sites report their share of a processor | `told-who-is-slow` bounds the gain at about 10 s. A poll that differed each time would also fill the release log |
| Every site takes the oldest study first | A tie, and the fair order protects one analyst from another's hundred |
| Ask spare sites for Map and curvature, and take the first to answer | A healthy network would give another digest each time, and the sites would have more to do. The planner already chooses among those that answered the Profile round, so a site that was offline is not asked |
| Choose those sites by their queues | The same loss of one digest for one study. A hash of the study's seed spreads them instead |
| A quicker takeover | The kill cost nothing that we could measure |

## What "beyond the rule" subtracts

At first it was `wait_s`, whenever version 1 lacked a site. That is too much if the frozen sites came back sooner, and too little if the
shares could not be met without them. It is now the wait of a network in which every site that is not frozen answers at once, worked
out from the faults' schedule. The 152 s above is by the old measure, and the model's figures are by the new.
