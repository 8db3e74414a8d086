# When healthy sites look like stragglers

Its rules were replaced in [the harsh week](harsh-week.md), which also rewrote `paths/week.py`.

## The problem

On 1,000 one-core machines with 200M rows, three studies in a row took 73, 72 and 88 s and were right. But version 1 held 93.5, 82.6 and
83.0% of patients. About 50 sites were dead or frozen, and the Score rounds closed without 91, 242 and 235. Each coordinator logged about
800 stragglers. [An earlier fix](stragglers.md#peers-of-its-own-size) had been made for the same symptom, on a cause that was only inferred.

## What the coordinators' logs showed

- **One coordinator had half of the sites.** 242, 506 and 252 registered at the three. A site stayed for good with whichever
  coordinator first answered it.
- **The first stragglers were that coordinator's.** So were 102 of the 105 in the first Fit round, and all 32 in the second study's Profile round.
  They were of every size, from 10,000 rows to 1.5M. In later rounds they were 56 to 70% of those named.
- **The time was not computing.** Here a site of under 50,000 rows computes Fit in 0.2 s and Score in 0.6 s at most. Such sites were named after 8 to 28 s.
- **The mark stuck.** A site found slow gets only 1.5 times its peers' time in the next round, and is not logged again. Of the second study's 242,
  105 were named in Score and another 76 in Fit. They were then busy with late work, so the third study's Profile round went without 187, and its Fit did not ask them.

The logs do not say where on the way the answers waited. Stragglers in Score also came in runs of neighbouring machines, which suggests
that some shared a busy host. So the fix must not depend on knowing.

## Wrong guesses

| Guess | What we found |
|---|---|
| Ledger commits | An answer is not a record. Opening a study, which is one commit, took 0.04 to 0.06 s |
| Checking a summary grows with the sites | It takes 0.1 ms for Profile and Fit, and 1.2 ms for Score |
| Large requests | At a fiftieth of the rows, Score's was 68 kB, and summaries were 12 to 26 kB |
| BLAS threads spinning in the main process | The command line already limits them to one |
| Late versions | The first study had none before it, and already named 105 stragglers in Fit |
| The same slow machines each time | Of 111 and 141 named in two Score rounds, 25 were the same. Chance gives 16 |

## The rules

1. **A site's timer stops while a coordinator has had its call for over half a second.** Coordinators tell each other whom they keep waiting.
   This is exact, and works with three sites, but sees nothing that queues in a socket or on a link.
2. **Five newly late sites are a jam,** and the round waits for as long as answers keep coming. Marks made in that round are withdrawn.
   It needs no knowledge of the cause, but cannot help a small network.
3. **A site goes back to its own coordinator,** drawn at random, once a ping shows that it is well.

`python -m journal.paths.jam` puts half of 1,000 toy sites behind an unseen queue of 20 uploads a second. Healthy sites hold 96.2%.

| | Three studies, s | Patients in version 1 |
|---|---|---|
| Without rule 2 | 169, 72, 71 | 96.2, 80.7, 80.7% |
| **With it** | 204, 104, 104 | 96.2, 96.2, 96.2% |

The queue alone takes 75 s a study, so the quicker studies were quick by leaving sites out. The first also waits for 25 sites that hang: a
jam lengthens their peers' times, and so their own allowance. `waiting_rules` (22 s at the median, 33 at worst) and `week --pair 2 --cost 0.6`
(1 and 28 s, 89.8%) print the same figures as before, since two slow sites are no crowd. Five that turn slow together do cost a round up to one more grace period, and a sixth of the network four.

With these rules, 1,000 sites on 36 machines took 39, 42 and 36 s. Score closed without 48, 36 and 49 sites, and version 1 held 94.8, 93.2 and 93.0% of
patients. That is another layout than the one that failed, so the times cannot be compared. The 1,000 machines were not run again.

Our first rule 2 counted the lull from the last answers. A queue of nine sites, noticed just as the others' answers grew old, was dropped at once.
The lull now counts from when the jam is noticed. We did not have sites report their own computing time: it would
change every poll, each of which a site must log.

## Late versions

Three studies left 316 MB on a coordinator. By the sizes above, about half was earlier rounds' summaries, which go within minutes. What stays is about 12 MB a study and 10 MB
a version. Gaps that grew by 100 s each allowed 110 versions in a week, over 1 GB for one study. They now more than double at 1,000 sites, which allows 11, and are all but
unchanged at 40. The price is that a site which returns after a day may wait about as long again, unless it is the last.

A late version took a worker for 5 to 9 s. A site that returned with news for many studies could fill every worker, so a coordinator
now makes one at a time. With a single worker, a running study can still wait for that one.
