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

## Silence is no evidence

At first any site that had run throughout was believed. One that had been cut off since before a withdrawal had the same tally as the old homes, and vouched for them (L1).
A lone coordinator believed half of the sites in the same way (L3), and several believed their disks with no evidence at all (L7).

A site now *keeps watch* (`site/decisions/watch.py`). A closed port or a 503 is an answer, and while so many coordinators give one that the rest are no majority, nothing is acknowledged.
A silence of over 5 s ends the watch. Only a site whose watch lasts into the new start can vouch for it, and one is enough.

| Option | Why not |
|---|---|
| A last word at each orderly stop | A crash leaves none. And a site that is cut off from that stop onwards has it too |
| A beat in each home, compared with the last that a site heard | Every home syncs twice a second for ever, and a site that is cut off while the snapshot is taken matches it |
| Each decision's receipt waits until every site has heard, or 5 s | It would close the gap below. But every site's start and change of policy would wait for all others' polls, which last up to 10 s |
| A growth waits until most sites know of it | A network could not grow while half of its hospitals are down |

These too were weighed by reasoning. The 5 s is a judgement: a small network's poll takes 1 s, and a starting coordinator holds a call for up to 2 s.

It costs a confirmation after a restore during which the coordinators' machines were off. After a reboot of most coordinators with one site down, it also cost an operator's `status`, [which now is seldom needed](reboots-with-a-site-down.md).
A withdrawn site exchanges its log every 2 s, where it was 5, so that it can keep watch.

## A hospital's own memory is the only proof (0.7.0)

The watch left two ways to lose a decision (L1): a site cut off for under 5 s, and one behind a firewall that refuses connections. The second cannot be closed from the witness's side.
"The coordinators were stopped" and "I was refused while they ran, and then their disks went back" give a site the same bytes. So a bystander's word cannot clear a hospital.

But a decision is made on one of the hospital's own machines. If each of those has run since before the restore, and had the network's whole log then, its memory holds every decision.
So a doubt now ends only on that condition too. The disk of a machine that restarted counts for nothing.

| Option | Result |
|---|---|
| Every hospital and the operator confirm after every restore | It would delete most of this module. But a restore that provably lost nothing would need 41 people, and the outside cases that restore with the sites running require it to carry on |
| A receipt waits until most sites have heard | Sound with no timing, but then no hospital can withdraw while most others are offline |
| A true lease, with no credit for closed ports | Sound, but a restore takes longer than any lease that a withdrawal can wait for |
| **The hospital's own machines ran throughout** | Chosen. One field in the exchange, and the memory of earlier restores (`_endings`) is deleted |

The first three were weighed by reasoning. A revocation has no machine of its own, so there the 5 s gap is closed by waiting: its receipt takes 6 s unless every site has heard, and by then a silent site has lost its watch.
A first version waited only for members, and failed its test, since a site that never registered can be a witness too.

**What went wrong.** The record that a machine had shown its log also served to count who had called. With only running machines writing it, a network on new homes never ended its hearing
(`restore_publishes_withdrawn_site`). Any machine now leaves a record of calling.

**The outside case `queue_and_restore` fails by design.** Its site `e` is off during the restore, and must carry on unasked. That is the very history in which `e` withdrew and its disk went back.
`test_a_hospital_counts_again_unasked_only_once_each_machine_has_shown_that_it_ran_throughout` stands in for it, with `test_a_site_behind_a_firewall_does_not_vouch_for_a_hospital_whose_disk_went_back`.
Five tests in which a machine was off during a restore gained a `site rejoin`, and one keeps its node running. `test_a_withdrawal_outlasts_any_one_home...` no longer asserts that there is no doubt.
In the simulator, "silent in doubt" now also applies if a known machine was off, and the mutant `old-disks-vouch` shows that it bites. "No needless doubt" is checked after every restore at which all machines ran, as well as at the end.

## A revocation's own machine is the coordinator's (0.7.0)

One way to lose a revocation was left (L1): a firewall refuses every site, the revocation is made, and the homes go back. The coordinators' disks and the sites then hold exactly what they would if the coordinators had only been stopped.
So no rule on that evidence can be right. The section above says that a revocation has no machine of its own, which was the mistake: it has the coordinator that acknowledged it. Its process ends in a restore, but its machine need not, and a site's watch already required that it stayed on.

Each coordinator now keeps the revocations in `/dev/shm` too, and writes them there before the receipt. Every start gives them back to the ledger. A restored network serves unasked only if every coordinator had such a copy.
A reboot empties it, and a new one is begun only from a ledger that is known to be current. So the copy is whole or absent, which no disk can promise. A machine that is restored with its memory was already outside the fault model.

| Option | Result |
|---|---|
| `network confirm` after every restore | Sound, and the least code. But the authority is meant to be locked away, and the restores of 0.6.0's manual would stop until it is fetched. It also misses a revocation that was made through the API |
| Any operator's call brings that home's revocations | Another operator may call first |
| A receipt waits until most sites have heard | Nobody could be revoked while half of the hospitals are offline |
| The copy in memory only raises a doubt | Built, and all 14 outside cases of restores that ran passed. But an old test then failed: it had been losing two revocations unnoticed, and now `confirm` demanded `--accept-loss` for what the machine still knew |
| **The copy in memory gives them back** | Chosen. That test passes unchanged, and loses nothing. It also mends a start from old disks with no restore, if the machine stayed on |

The first three were weighed by reasoning. The receipt's wait of 6 s for offline sites is gone, with the record that each site wrote for each revocation.
The price is a `network confirm` if any coordinator's machine or container is new or has restarted, where a majority's closed ports used to do. It also leaves one small file outside the home.

**A second restore.** The new schedules showed that `test_a_second_restore_during_the_hearing_of_the_first_needs_no_person` had passed by its seed: 6 of 20 seeds failed on the earlier code. If a hospital had not called during the first restore, nothing ever ended that doubt.
A later restore now ends it, if the hospital's machines ran through both and the first showed no loss. A restore that did show one says so in the homes, since the next backup may lack the tally. None of the 20 fails now.
A first version also required that the ledger know the era in which each machine began, and left needless doubts in 2 of 90 schedules.

## Limits

If a firewall refused every running site and the homes go back, a decision that was made on a machine of which the old homes have never heard is missing until that machine calls.
A home from before a change of coordinators discards its machine's copy, since it lacks some who may have taken a revocation.

After a cold start, an operator's call or one from every site is believed, though all of them may have missed what came after the disks were copied. Nothing that calls then knows more.
Meanwhile the coordinators give what they hold, which may be an earlier version. Two running copies of a lone coordinator, or of a majority, each look like the network to members that call only that one.
The first member that calls both stops the second by its mark. Nothing else links them, so nothing else could fence one.

Two tests pinned the vouching, and went with it: `test_a_home_vouches_for_its_decisions_only_if_it_is_the_original_and_whole` and `test_a_home_of_an_earlier_release_vouches_only_if_that_kept_withdrawals`.
