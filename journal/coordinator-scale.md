# What a coordinator costs at scale

All figures are single runs over loopback, on a 32-core machine whose load average was 30 to 70 from other work.
`python -m benchmarks.coordinator` runs real coordinators with toy statistics, so that the sites do not hide them.

## Choices made before measuring

- **A result is never parsed.** The estimate is stored as JSON, and a reply is a few fields spliced onto those bytes,
  sent in slices. At 1,000 sites it is 9.9 MB, nearly all transfer weights.
- **A finished study is one small line in memory.** Each stage is the whole state, so a read is two index look-ups
  and a start reads only each study's last stage.
- **Earlier rounds' summaries are never named by a record.** The next request is stored, so nothing recomputes it. A
  Meridian study at a hundredth of its rows kept 0.73 MB. Its eight curvature summaries alone were 15 MB.
- **The planner and combiner run in other processes, at lower priority.** Checking an upload runs in a thread instead, or
  it would queue behind a planner. Their outputs are cached by their inputs' hashes: a repeat of a small study took
  0.4 s, against 1.1 s with a new seed, most of it from the sites' own stored answers.

## Measured

| Case | Result |
|---|---|
| 200 and 50,000 past studies, side by side, 300 readers, 3 studies running | Studies 23-25 s and 20-23 s. Reads p50 6.2 and 4.8 ms, p99 80 and 23 ms |
| 300 readers, 12 studies running | p50 12.6 ms, p99 117 ms, with the event loop a quarter busy |
| 300 readers, while sites answer instantly and saturate the coordinators | p99 505 ms |
| Start with 50,000 past studies | 12-16 s: 6.4 CPU-s checking the store, 1.9 loading the lines |
| 1,000 sites, of which 50 die | 11-15 s for four rounds, three of them with every site. Exactly the 950 in each roll |
| 1,000 real site processes, 1.5M rows | One study in 41 s; 15 CPU-s and 265 MiB for each coordinator |
| 200 small real studies at once | 139 s, with the largest site 92% busy. 3,045 summaries, none sent twice |
| One of three killed, or paused, under six studies | The slowest was delayed by at most 0.5 s, and 0.6-1.8 s (five runs each) |
| One of three killed, with 1,000 sites | 4.6 s |

The two p99 figures in the first row differ in the wrong direction, so that tail is the machine's. We have no
figure from a quiet one.

## What is left

**An upload costs about 10 ms of CPU across three coordinators,** so a round of 1,000 sites takes 3 to 4 s however
small its summaries are. We guessed that the claims were the cost, and batched them: about 25 to a message at that
size. The cost barely moved (12 ms before, at 40 sites). The profile is flat, and mostly the files: each is written and
synced three times, fetched by its own request twice, and hashed again in a thread at each step. Packing a round's small
summaries into one file would remove most of that, but needs a second kind of store. A real study has two or three
rounds with every site, so we left it.

**A paused coordinator first cost 2.7 s, not 2.** Two waits were in series that should not have been. Each call waited
for its own ping, though another had already found the coordinator silent; and a peer fetching a summary asked the
paused one first, and gave it 3 s.

**A thousand sites on one machine test the scheduler, not the coordinators.** At a niceness of 6 the sites left each
coordinator a few percent of a core, and they lost their majority. At 19 the study ran.
