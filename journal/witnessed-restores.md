# Restores are judged by witnesses

What may a restored network rely on?

## The problem

In 0.5.0 a coordinator's home [vouched for itself](decision-log.md) by the inode of a file. A snapshot keeps that, and so does `rsync`.
After such a restore a hospital that had withdrawn sent 11 summaries, and a revoked analyst's study was published. No other marker can do
better, since an old disk is byte for byte a disk that was once current.

## The design

Every restore puts a doubt in every hospital's log, and the network serves nobody. The one thing that a restore of disks does not
put back is the memory of a running site. So each answer to a poll has a *tally* of the network's decisions and revocations, and
a site shows its last one after a restore. A tally names nobody, and a false one can only make people confirm.

- The network serves if a site ran throughout, and none had heard of more revocations. Otherwise the authority gives its own list.
- A hospital's doubt ends if no site had heard of more decisions, and each machine that it has used has shown its log. Otherwise a person rejoins.
- A witness that calls late and knew more raises both doubts again.

The two tests of a hospital cover each other. Its machines supply a decision that no witness had heard of yet. The tally catches a
machine whose own disk went back, or of which the old homes have never heard.

## Options

| Option | Why not |
|---|---|
| A person confirms after every restore | The safest, but every hospital and the operator must act after a restore that lost nothing. Cases such as `queue_and_restore` and `restore_leaves_old_registration` require the network to carry on |
| Only have each known machine show its log | The list of machines is on the disks that went back. And a site's own disk would vouch for itself |
| Only machines that ran throughout count | `queue_and_restore` has a site that was off, and must carry on |
| Sites keep the revocations themselves | Each would learn who was revoked, and the list would need signatures. A count is enough to tell that one is missing |

These were weighed by reasoning, and none was built.

## What failed on the way

- Polls were first ended only for entries that restrict or end something. Of 460 schedules, 4 then had a hospital answer after a restore
  had lost an entry; in the three that were traced, it was a rejoining that ended nothing. Now every entry is told at once to 16 sites, and to the rest as their polls end.
- Only registered sites were told at once, and the simulator's witness is not one. Three schedules still lost an entry, one of them a withdrawal. Now any site that has exchanged its log is told.
- A hospital that was off through two restores was cleared of the second doubt, and never of the first. Each restore that lost nothing is now remembered.
- Evidence was reviewed twice a second, and a restore that followed within that time left a doubt for good. An exchange now reviews it before it answers.

## The simulator

`decisions` now has rejections, a second hospital as a witness, and restores in which every home is old. Seeds 8 to 11 are back.
A hospital that does not answer must have a machine that knows why, and a further rejoining must hold (T17). Two checkers changed
with the design. "Silent in doubt" applied if most homes were copies, and now applies if most are new or any entry that a majority held is lost.
"No needless doubt" is checked at the end, since every restore now raises one for a while. Homes that keep nothing now cause a doubt and no loss, so that mutant has this checker, and "withdrawal holds" has a new one.
Changes of authority and mixed releases have fixed tests only.

## What it costs

A hospital with a standby that is off, or gone for good, confirms after every restore. If no site ran throughout, as when all of `up` is
stopped, the operator and every hospital do. A restored network waits 10 s for absent sites. A revocation waits up to 3 s for the sites to hear of it,
and writes a small record for each. Nothing was measured at 1,000 sites.

## Limits

A decision is still lost if the coordinators' homes go back, the machine that made it goes back too or is unknown to them, and every
site that ran throughout had been cut off since before it. Nothing that survives then differs from a restore that lost nothing. The same
goes for a revocation, which `network confirm` brings back. A decision's receipt does not wait for a witness, so the same holds if every coordinator stops before any poll has carried it.

A restore that follows another within its 10 s of waiting leaves the first unjudged, and hospitals must confirm though nothing was lost
(`test_a_second_restore_during_the_hearing_of_the_first_needs_no_person`). The simulator restores that fast. In a run from seed 60 that was stopped after seed 328,
"no needless doubt" failed on seeds 95, 161, 204, 205, 252, 290 and 328, each of which has such a restore, and no other checker failed.

Two tests pinned the vouching, and went with it: `test_a_home_vouches_for_its_decisions_only_if_it_is_the_original_and_whole` and `test_a_home_of_an_earlier_release_vouches_only_if_that_kept_withdrawals`.
