# Damaged, old and stuck sites

Nine scripted faults at sites all failed on 0.2.0. They came down to three wrong assumptions: that a file which was
verified once stays sound, that a site's own disk knows its past, and that a fault which lasts half a minute is permanent.

## A file that was sound a moment ago

One zeroed 4 KiB block of a snapshot moved an estimate from -0.012 to +0.014, and the audit passed, since the summary was
well formed. A snapshot was hashed at its first use and then trusted. Working files were never checked.

| Option | Why not |
|---|---|
| Hash the snapshot before each task | SHA-256 runs at 1.7 GB/s here, so 0.5 s a task at 8M rows. It also leaves a window, and misses the working files |
| A background scan | It finds the damage after the estimate is out |
| Leave it to the file system | ext4 and XFS do not check data |
| **A checksum for each block, compared at every read** | Chosen |

From Python, on one core and on bytes that are in cache, in GB/s:

| Block | XXH3, 64 bits | zlib's CRC-32 |
|--:|--:|--:|
| 4 KiB | 7.4 | 1.8 |
| 16 KiB | 12.6 | 2.3 |
| 32 KiB | 26 | 2.5 |
| 64 KiB | 42 | 2.6 |

The call costs more than the hashing below 64 KiB. But a read is widened to whole blocks, and the usual read is 32,768 to 65,536
rows of one or two bytes at an odd offset. So blocks are 32 KiB.

The time inside the checksums, as a share of a warm study's Profile, gradient and Score, in three runs on a busy machine:

| Rows | MB checked | Share |
|--:|--:|--:|
| 8M | 1,637 | 0.9 to 1.1% |
| 440,000 | 277 | 0.6 to 0.7% |
| 20,000 | 11 | 0.2 to 0.5% |

With the reads themselves, most of which were there before, it is 4.2 to 4.8% at 8M rows. The encoded cohort used to be mapped. A
mapped page can be dropped and read again after its check, and a bad sector under a mapping kills the process, so it is copied instead.

**A snapshot stores no checksums.** It is read in full at its first use anyway, to verify its version, and that pass leaves the block
checksums in memory: 190 kB at 8M rows. So the snapshots of 0.1.0 and 0.2.0 get checked reads with no conversion. In layout 3 the
version is a SHA-256 of those checksums, which takes SHA-256 off the rows. It guards against accidents, and nobody who can write the
data folder needs a collision. A working file carries its checksums at its end, sealed with its name.

What is rebuilt: a working file goes with its whole folder, because one file's presence can stand for another's. A snapshot is verified
again and is rebuilt only if that fails, so one bad read does not cost a version whose source has gone. A damaged SQLite file is set aside.
Stored answers were already checked against their SHA-256.

**We first left the build unchecked**, and took its few seconds for too small a window. That was wrong, because damage causes rebuilds: the
window opens just when the disk is bad. A promise check that recomputes summaries from the true tables, with three blocks zeroed each second,
found two sites that had sealed a damaged column into a new version. Five estimates were wrong, and all passed their audits.

| Option | Why not |
|---|---|
| A rebuild must give the recorded version | Misses the first build |
| Build twice, and compare | Doubles the cold path |
| A sum for each column, which sorting leaves alone | Widening, recoding and bundling each change it, and it misses damaged keys that only misorder the rows |
| **Checksums from memory for each write, compared at every read-back** | Chosen: `tables/scratch.py` |

At 8M rows a build hashes 3.9 GB, in 2.5% of its time. Whole builds took 4 to 33% more CPU in four alternating pairs, on a machine at twice its
cores' load, so that figure is rough. The test flips a byte in each write of a build in turn.

Not covered: a flipped bit that leaves a manifest's date, notes or list of blanks well formed; bad memory; and damage to the hospital's own table.

## A disk that does not know that it is old

The release log is a hash chain, and any prefix of a chain verifies. Only the network can know that there was more.

| Option | Why not |
|---|---|
| Count a site's starts in the ledger | A copy of a running machine has the right count |
| Store the log's head with every answer | A ledger write for each answer, or a new field in every roll. It tells that something is lost, but not what |
| Stop until an operator restores the log | Strict studies wait for a person, and there may be no backup |
| **Ask for the site's own answers, which the rolls already name** | Chosen. Nothing new is stored |

Reading every roll at every start would grow with the network's age. So each poll's answer names a *horizon*, the oldest study that
may yet ask this site for more. The site notes it with its log's length and last hash, and asks only from there. An old database has an
old horizon, and an old log voids the note, so either half may be lost alone. A break in contact of 20 s counts as a start, since a standby
or a restored memory image may have answered meanwhile. A file of the record that vanishes under the node restarts it in place.

The network cannot return what it never kept: polls, sizes, and answers that came too late to count.

**A withdrawal** was a file at the site, and registering rejoined. The network's record decides instead. Ending it takes a random
value that `site rejoin` writes, and each value works once. A flag would not do, as a disk from after an earlier rejoining has it too. Times
would rest on the site's clock. An operator's removal of a dead site still ends when the site returns.

## A fault that lasts

A site declined after eight tries, about 32 s, so that a strict study would not wait for ever. But the refusal was final and the fault was
not, and the coverage rule already says how long to wait. So a site never declines for its table or its disk. It reports one word, and `status` shows it.
One stuck task is tried each second, and the first success frees the rest. Doubling waits would have added up to 30 s after the repair.

A site whose log is on the full disk may send nothing, since nothing is sent before it is logged. The log is allowed to list a message that never
left, so the poll that says `disk_full` is logged at start, and sent when needed.

A share that hangs raises no error, so a look at the table that takes 5 s is reported as `table` too.

A site could answer new studies from its last snapshot while the table is away. We chose to wait: a hospital that removes its table may mean it.

A test of a broken policy failed once under load, and showed another of the kind. A file that is being saved is empty for a moment, an
empty policy denies every column, and that refusal was final. A refusal now waits until the policy file is a second old.

## A second machine

A pin was an HMAC under a secret in `keys/`, so a replacement could not recognise its own table, and declined. Moving the secret to `record/` would
only have moved the fault. The pin is now keyed by the version itself. Whoever can compute it has every cell of the table already, including columns
that no study may read.

Twins need nothing more. They compute the same bytes, and the second copy of an answer is a duplicate.

## Too many tasks

A poll listed the 256 oldest tasks, so 256 studies held for approval hid every other. Analysts now take turns for those places, and held tasks
are counted apart. With 300 held, a trusted analyst's study took 1.2 s.
