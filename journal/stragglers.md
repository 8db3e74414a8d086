# Whom a round waits for

Its rules were replaced in [the harsh week](harsh-week.md), which also rewrote `paths/week.py`.

## The problem

Meridian's sites differ 400-fold in size, several are always slow or offline, and the largest is also the one with
a queue. A round that drops the slowest few drops the hospitals with most of the patients. A round that waits for
everyone online runs at the pace of the sickest machine, once for each round.

## Options, measured

`python -m journal.paths.waiting_rules` runs the production rounds in virtual time: 40 toy sites of Meridian's
sizes, three offline and two slowed 30-fold, 18 studies at 200 an hour, `wait_s = 20`. The healthy sites hold 83.7% of
the patients. No rule waits for an offline site in an earlier round.

| An online site is waited for | Median wait | Worst | Patients in the Fit round |
|---|---|---|---|
| 2 s | 21 s | 21 s | 59.6% |
| 5 s | 21 s | 21 s | 64.6% |
| 15 s | 49 s | 55 s | 83.7% |
| Until it answers | 1,671 s | 3,031 s | 95.2% |
| **Three times its peers' pace, not counting its queue** (first version) | 36 s | 84 s | 83.7% |
| **The same, timing late work too** | 33 s | 44 s | 83.7% |

Short timeouts are quick because they fit the models without the largest hospitals. 15 s happens to suit these
sizes and this load; with tables ten times as large it is a short timeout. So we chose the rule with no time scale of
its own: a site was compared with the five largest that have answered, scaled by rows. It costs 12 s here against the
timeouts that lose a quarter of the patients.

The first version's worst case came from its own success. A slow site that is left out goes on to do late Score
rounds. Those had no peers to compare with, so it stopped being known as slow, and the next study waited politely
behind its "queue".

## Peers of its own size

With 1,000 sites, four to a core, version 1 then held only 76 to 81% of patients. The five largest sites that have answered are
not a fair sample: among a hundred of one size, they are those with the fastest machines. A site is now compared with the
median of the 5 to 20 nearest to it in size, and one that is still working counts as slower than any that has finished. So nobody is
judged until half of its peers are done. If most of them hang, nine times the largest answered sites' time is the limit.

In a test where a third of 40 machines are six times as fast as the rest, the old rule dropped healthy sites and this one drops none.
But **our model of the 1,000 sites did not reproduce the loss**: with four sites to a core and machines that differ fourfold, both rules
kept 97% of patients. So the cause is inferred. The other suspect was that busy sites fell silent for 8 s, and a large network now allows 12.
With 1,000 real processes, 42 to a core on a busy machine, the new rule named 30 stragglers, of which 26 were healthy. Version 1 still
had 998 sites, since a round takes every answer that comes while it waits for any other. A later run on separate machines
showed another cause: [jams](jams.md).

A site that had just been found slow used to get its threefold time again in each round. It now gets 1.5 times, counted from the
round's opening, which is enough for one that has recovered. A factor of 1 was no quicker. [The week](week-tail.md) has what that
gains and costs.

## Smaller decisions

- **A coordinator that missed a round's opening gives its sites a minute.** On its return it hears all the answers at once, so they
  seem to have taken no time, and every site still working looks like a straggler. Any coordinator may close a round, so one
  restart was enough to drop healthy sites. Release 0.1.0 timed such rounds in the same way.
- **Past `wait_s`, a healthy site is still waited for.** Read literally, a study that had queued for longer than
  `wait_s` would publish as soon as its shares were met, always without its largest hospitals, and then publish again.
- **Earlier rounds ignore `required`, but need half of the patients.** The Score request stands alone, so a required site
  can miss them. Without a floor, a study submitted just after an outage would learn its encoding from whoever came back first.
- **Only the first and last rounds can fail a study.** A site that is too small to fit can still be scored.
- **Admission is by place, and a waiting study holds none.** Otherwise twelve strict studies and one offline hospital
  would stop the network. Twelve is a guess: enough to keep the largest site busy while other rounds are planned.
  We did not measure other values on real sites.
- **Versions are spaced out in large networks.** With 1,000 sites, 50 that return one by one would make 50
  estimates, each with a million transfer weights, all kept for good.
