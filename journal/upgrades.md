# Running two releases at once

Hospitals upgrade on their own schedules. Release 0.1.0 promised a rolling upgrade, and rested it on JSON that ignores
unknown fields. That covers the API, but not the statistics: 0.2.0 has a fourth number in a search's `Room`, a new shape
of atom and a new array in the Score summary. The atom and the array need coordinators to be upgraded first, and
the `Room` needs sites to be.

## What happened

We installed both releases, and upgraded three coordinators and four sites (100,000 rows) one process at a time. At each
step a 0.1.0 client submitted a strict and a lenient study. Two studies of each run came before any upgrade.

| Order | Studies | Failed, before | Published with a site `declined` for good, before | Either, now |
|---|---|---|---|---|
| Coordinators first | 16 | 9 | 2 | 0 |
| Sites first | 14 | 1 | 2 | 0 |

An old site took a request that it could not decode for "an unexpected fault", and declined. An old coordinator refused
a new site's summary, or failed the study when it planned from one that a new coordinator had accepted.

The worst case showed no error. With sites first, a strict study published with every site included, but on 84 features
where 0.1.0 alone finds about 190. A refusal in a Map round only means that a site is too small for that round.

## Options

| Option | Verdict |
|---|---|
| Tell operators to drain the network first | One forgotten study is damaged for good, and nobody can pause forty hospitals |
| Plan each study for its oldest site | No waiting, but the old search, summaries and disclosure rules must stay in every release |
| A site declares the kinds of request that it knows | A kind's meaning changes too, as with the new atom. Someone must still say so, and a number says as much |
| **One protocol number; whoever is out of step waits** | Seventy lines, and no old code. Strict studies wait for the last hospital |

We built only the last. The first two rows' costs are argued, not measured.

## The rules, and why each is so

Nothing can be added to 0.1.0, so each rule is kept by the newer node, and a missing number means 1.

- **A site states its protocol in each poll,** and is given no later round. Registration seemed the natural place, but
  an old coordinator would drop the field, and the site would not register again.
- **A site leaves its tasks while any running coordinator is older,** since its summary may go to any of them.
- **Newer coordinators do not drive while an older one runs.** The older one takes each study after the usual turns, as
  if they were stuck. They also wait until they have heard from a newer majority: one that has just started has heard
  from nobody, and must not conclude that nobody is older.
- **A stage's `format` is its round's protocol.** An old coordinator that was down while the others moved on would hand
  the new rounds to old sites. But 0.1.0 exits on a record of another format, so it stops before it can. We chose that over
  waiting for every coordinator to report, under which one dead machine would halt all studies.

The price of the last rule is that a network cannot go back once a new round has opened.

## Protocol 3

The rules above for mixed coordinators are gone: a store now names its timeline, which an older ledger cannot, so all coordinators are upgraded together.

Sites also stopped answering older requests. Doing so would have kept the exact, unprotected Score summary and the old search in every site for good.
So a pending study of an older protocol starts again from its first round, through the same `Stages.begin` that opens a queued one, and a published one
is closed to late sites. We considered planning a published study afresh for its next version, but a version would then no longer differ from the one
before only in who answered.
