# One state for a source

**Problem.** [The hospital says when an export is whole](refresh.md), but release 0.7.0 kept what it knew of that in four places: the manifest, a file with the last refresh's reason, a table of faults in the node's memory, and the stamps of the file at each look.
None said which export it was about, and a wrong count was in none of them. Testers showed seven faults from that, two of them with an effect of the wrong sign.

**Choice.** `site/loading/state.py` has the whole of it, with no I/O: the accepted manifest, whether a count has revoked it or is awaited, the lone file that was seen being written, and the last failure with a hash of its files and one of its settings.
The manifest keeps its own file, so that 0.7.0's homes open. The rest is one file that names the manifest's time, and is void under any other. So accepting an export is still one rename, and no kill can leave the two at odds.
Both the command and the node load through one function, which vets the parts before a copy is kept or a date is spent.

**A count.** The job renames its file and then runs the command, and the node may look in between. So a site whose last refresh had `--rows` waits for the command. For the first such night that is too late, so a wrong count also revokes the same bytes.
It does not revoke bytes that an earlier count passed, or a slip at the keyboard would stop a sound site. A study that began in that first gap keeps its rows.

**Telling a rename.**

| Option | Result |
|---|---|
| Always need the command | It is the only one with no guess. But it stops every site that follows 0.7.0's manual |
| A rename leaves the file's change time later than its last write | My first guess. On ext4 the two were equal in 92 and 97 of 100 writes that were followed by a rename |
| So also accept a folder whose time equals the file's | 1 of 200 renames was stamped across a tick, and would have waited. A lock that is removed straight after a dead export gave equal times in 99 and 94 of 100 |
| The accepted file's inode is never new | ext4 gives an inode back at the second rename. 5 of the 12 generated stories of a text file then waited for nothing |
| inotify | It is exact, but sees nothing while the node is down or across a network share, so the stamps would still be needed. Not built |
| **The stamps, within a tick; a file is known by its inode and birth; one that was seen being written stays so** | Chosen |

What is left has no sign in any stamp: a new file whose writing the node never saw, and whose job then changes the folder within 10 ms, or both the folder and the file's mode. It is a known issue.
The price is that a file which is renamed within a tick of its last write waits for the command, if its folder changes again before the node has looked.

**Tests.** `tests/site/loading/test_sequences.py` has 36 stories of 40 steps. With one rule taken out at a time, so many failed: waiting for a count 24, revoking 22, a failure's key 26, remembering a written file 8, and births 5. A further 300 stories of a text file passed.

**A wrong first version.** A failure had one key for the export and the settings, so an edit of the policy made a failed refresh go untold again. The stories' model had the same mistake, and the outside case found it.
Other settings now only earn another try where the node may load by itself.

**Costs.** The aim was no more code, and it was missed: `site/loading` went from 597 lines to about 700. It took in 31 from `site/tables/faults.py`, and gave about 30 to `site/tables/parts.py`.

Every Parquet folder is now [checked for a second export](bugs/dated-second-export.md). For 1.6M rows and 32 columns in eight files, a load took 0.5 to 0.8 core-seconds with no check. The old check, run on any names, made that 8.2 to 8.7.
One pass for all the cuts, with a quarter of the sample, made it 1.4 to 1.6. Choosing its columns from the first and last file alone missed 20 of 216 doubled tables, most of them sorted by age. With the two halves as well it missed none, and refused none of 216 sound ones.
