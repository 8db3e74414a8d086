# A review of sealed sums

A model that wrote none of [sealed sums](sealed-sums.md) checked each claim of [their manual](../docs/sealing.md) against the code, by reading and by unit tests on
made-up data. No cryptographer has reviewed them, and nothing here is a proof.

The masks, the envelopes and the opening held. The faults are around them: who is dealt which seeds over time, what the budget counts, and what sets the noise's scale.

## Faults

| | Fault | Needs | State |
|--:|---|---|---|
| 1 | The request sets the noise's scale, and a site takes it on trust | One lying coordinator | Narrowed in Score; open in fitting |
| 2 | One patient moves some Score entries by far more than 2.5 times their noise | Nobody to lie | Two causes of five fixed |
| 3 | A standby or a rebuilt site accepts other seats than the first machine did | One lying coordinator | Fixed with `site_secret`, and narrowed without |
| 4 | Two of five complete their seeds across a change of coordinators | Two curious ones | Fixed with `site_secret` |
| 5 | A coordinator that had left could return to another seat | One curious one | Fixed |
| 6 | Only the first Score request of a repeated study was charged | A study that is planned again, or one lying coordinator | Fixed |
| 7 | The rounds before Score give fresh noise for nothing | One lying coordinator | Open |

What is open of 2 and 4 has tests that are strictly expected to fail. The manual states the open faults.

### 1. The noise's scale comes from the request

With `rows_each = 0.01` in a Score plan, one patient moved the count of rows by 33 times its noise. Outcomes are still cut to 2.5 times the smaller noise, but counts
and the sums of predictions are not. In a Fit request with `information` at a ten-thousandth, one patient moved the curvature by 10,451 times its noise, where she had moved it by 1.0.
The layout is the same for a site that does not seal, which the manual had said need trust no coordinator.

A site now refuses a Score plan whose rows for each patient, recorded share or mean no cohort could have. But the plan's rate has no such range, and the learner has many such figures. The cure is that every entry is cut to a multiple of its own noise, whatever the request says.

### 2. Entries that one patient moves too far

`tests/scoring/test_sensitivity.py` adds one extreme patient, and divides each entry's change by its noise. These figures are from the same method on 3,000 or 4,000 rows, before any fix, and are the
largest over binary and survival outcomes. The models are held still, except for Table 1, which is from a whole study.

| Patient | Entries | Sums | Their products |
|---|---|--:|--:|
| One row; arms of one size, or any ATE figure | All but Table 1 | Under 3.2 | Under 3.2 |
| One row; 2% treated, ATT or overlap | The larger arm's means | 5.3 | 11 |
| One row; 98% treated, overlap, in a subgroup | The same | 31 | 378 |
| 40 rows, where the others have one; ATE, arms of one size | Means, and the count of rows | 13 | 32 |
| The same; 98% treated, overlap, in a subgroup | Means | 1,230 | 605,000 |
| In a cluster of 800, where the mean is 10 | Squared weights, and other products | 2.5 | 104 |
| Followed to the horizon, where the hazard is about 8 for each horizon | Rates | | 68, the largest in the part |
| A large weight | What weighting adds in Table 1 | 7.9 | |

There are five causes. The first two are fixed, by a floor on that noise and a limit on a patient's rows, except in `lost`, `excluded` and a site's stated size.
A patient with many rows and a prediction far from the mean can still move an ATT or overlap figure's entries by about 5.6.

- The limit is on weight times residual. A patient also adds `members`, and `members` times her prediction, to *both* arms. The larger arm's noise is scaled to its usual weight, which is far below 1.
  Every study restates its headline for ATT and overlap, so an ATE study has these entries too: 5.9 with 3% treated.
- Nothing limits `members` over a patient's rows. By reading, nor does anything limit her rows in `gram`, `mix`, `expected`, `lost`, `excluded` or a site's stated size.
- The products' noise allows for a cluster of the mean size.
- A patient's events are centred on the rate times her time at risk. Only her weight is limited, so a rate well above 1 magnifies her.
- Table 1 takes weights that are limited for the headline's noise. That grows with the study, while a rare term's noise stays at three patients.

The older test changed only a patient's outcome, and read only the first four entries of each part, so it saw none of these.

### 3 to 5. The same seeds under two seatings

Seeds did not depend on the coordinators, so that a digest would not. Any two seats of three hold all ten. So safety rested on nobody's ever getting the same seeds in two seats, and it failed in three ways.

- Nothing signs the seats, and each machine accepted its first list by names alone. A standby has the same secret and table, and so the same seeds. Acceptances are now in the hospital's
  signed log. That reaches a standby through the coordinators, so one that lies may still keep it back.
- A seat's seeds depend on the other seats. From five coordinators to six, 5 of the 10 pairs complete a set. With seat 4 replaced by seat 5, one pair does. None was ever a majority.
- A site compared a new list only with the last one. It now remembers the seats of those who have left, by name. One that returns under another name is not recognised.

One change removed all three where `site_secret` is on, since the digest is then the site's own anyway: the seating is now part of the nonce, and so of the seeds. A repeated study
then has another digest after a change of coordinators. The change was read, and the stored answer's key and the envelopes use the same seating.

### 6 and 7. Draws that were free

Each study and request has its own list of batches, and so its own draw at the usual noise. The site charged again once for each study. After one cheap request, every kept answer
could be sealed under that study's id for nothing. The charge now names the request.

The Census and fitting rounds are not charged at all. A driver can ask one under many ids, each time with an invented member, and average the totals. This was found by reading, and not run.

### Smaller things

- An opening that is completed after a late site tells 1.5 times what was charged. The bound of twice holds, and the manual now gives it.
- Each tenth of the noise is rounded by itself. The sparse stage counts its cells in whole patients, so its variance is 1.06 times the stated one at a `mu` of 3, and 1.14 times at 10. At 30 there is none,
  where a third of a patient is stated. Every other part that was read has units of about a thousandth of its noise.
- The budget's occasion names the coordinators' keys. So an answer that is sent again after a lost key is charged again, though its noise is the same.

## What held

| Claim | How it was checked |
|---|---|
| The primitives are standard | Read. HPKE and AES-CTR are `cryptography`'s. HMAC, SHA-256 and the noise's SHAKE-256 are Python's own |
| Keys are kept apart | Read. The nonce, seeds, mask key, commitment and noise key each have a label. Parts are hashed before they are joined, and no pin's message can equal theirs |
| One mask never covers two vectors | Read. The nonce is a keyed hash of the site, request, protection, noise and exact vector, so no restart, standby, new table or new plan can repeat it with other sums. Each AES key has one stream |
| An envelope opens for one purpose | Read, and the existing tests. It is bound to the study, request, restore, site, summary and protection. The site checks the request's hash, and the holder takes its layout from that hash |
| A bundle shows no exact sums | Read. It has masked vectors and each batch's combined share. Without `site_secret`, the nonce confirms a guess at the whole table, as the manual says. A batch's noise needs a seed of every member |
| A minority under one seating learns only totals | Read, and the existing tests of every committee up to nine. Each share that it lacks has its own noise |
| Two openings do not cancel | Tested. The difference of two batches has both variances. In 300 random lists of batches, no site's information reached twice that of one opening |
| The noise has its stated variance | Tested at a `mu` of 0.01, 1 and 100. The existing tests show that every majority opens the same bytes |
| The floor holds on each part | Read, and the existing tests. A closed part's share is zero, so it keeps its masks. The noisy counts are always shown |
| Sums do not wrap | Tested with 1,000 sites at the largest entry. By arithmetic, 8,192 fit, and a larger entry is refused when it is packed |
| Who gets a share | Read. Only a known coordinator with a current certificate can ask. The holder checks the restore, its key, the ledger's batch, the labels and its own share of the counts. It does not check that the study is open, or that no member has withdrawn |
| Whom a site accepts | Read, and the existing tests. Three or more names, each with a key signed under the authority. An old key of a present coordinator is still accepted |

## What was not checked

- Nothing was run on a network, and the simulator was not run.
- Whether a coordinator that lies inside the ledger's own protocol can show two holders different lists of batches.
- Whether deleted envelopes remain on a disk, or in a proxy's log of query strings.
- How far one patient moves the Census and the learner's sums, the history's flags, or a continuous outcome's sums. A site's own effects are refitted with her, which moves other patients'
  entries too; with 3% treated, changes reached 3.8 times the noise in a histogram of propensities and 3.9 in a subgroup's rates, and nothing bounds it.
- Timing and other side channels, and the normal generator's tails.
