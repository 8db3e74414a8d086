# The policy in force is computed, and the file is the hospital's alone

Which of a hospital's policies is current, when files are edited, copied and put back?

## The problem

0.5.0 [cut a machine's file](decision-log.md) to what the log allowed, and took any later change for an edit that ended everything. [Three patches](bugs/settings-put-back-undo-policy.md) then compared the
file's date with earlier dates and with the clock. Each lost bars in a new way, because the date decided three things: what an entry ended, what it was named, and whether the file was rewritten.
In each of four scripts, 11 summaries of a barred column left.

## The design

`site/decisions/policies.py` has all of it.

- **In force is what the file and every standing entry allow.** It is computed at each use. The node never writes the file.
- **Each change is entered under a new name.** So a restriction takes effect and reaches the log whatever its date, and however often it has been seen.
- **An unreadable file is an entry too.** It stops every machine, and the lease changes with the log, so the coordinators refuse what is already on its way.
- **An edit lifts only what its file showed.** The book notes each version of the file that allowed more than a standing entry. What any of those allowed is never lifted by an edit there
  (`site/access/lifting.py`). This answers the objection that made 0.5.0 cut the file. It also covers a file that is emptied and filled again.
- **Whatever is left needs a person:** `site policy --accept`.

## One use of a file's times remains

Take two histories. In one, an officer bars a column and later deletes that line. In the other, she bars it, and the earlier file is unpacked over the home. The bytes of the file, the book and the log are the same
in both. The first must lift the bar, and the second must not. Only the file system knows which happened.

So a change counts as an edit only if the file was modified after the last one *arrived* (its time of change, which no copy can set), and that very version was never entered. A file that is dated ahead of its own
arrival has no true date, and counts only if the log has never held its policy. The node's clock is not read. A change that fails this test loses nothing: its restrictions hold, the earlier ones hold too, and the hospital is asked.

`cp` of an old file with no date is, to the file system too, the same as typing it. That lifts what the present file showed, as in 0.5.0.

## Options

| Option | Why not |
|---|---|
| Every loosening needs a command | It reads no date at all. But the manual has always said that an edit applies at once |
| Words that were seen before need a command, and new words do not | Deleting the line that one has just added is the commonest loosening. And a draft from before the first start has new words |
| Know a version by its exact date alone | `tar` and `zip` round dates |
| A revision number in the file | The officer must raise it, and no present file has one |
| An entry that the file does not show in full stands whole | Simpler, but after a takeover the standby could lift nothing by an edit, even what its own file barred |

These were weighed by reasoning, and none was built.

## What it costs

A bar that only the log has can no longer be lifted by editing the cut file, or by moving `policy.old.toml` back. It takes the command. So does a lost machine's bar, if the survivor's file was stricter in some way.
A mistake on a machine that is then lost takes `site policy --resume`.
A looser file that comes with an old date needs it too, where 0.5.0 obeyed. A change is entered 50 ms after it is seen, or 1 s if the file is empty or unreadable, since it may be half saved.
A machine whose disk is full can enter nothing, so its edit binds the standby only once there is room (`bar_on_a_full_disk`, an expected failure). A mistake logged in advance, as the report of a full disk is, could close that. It was not built.

## The simulator

The scenario `policies` edits, mistypes, misdates and puts back files, copies disks without dates, and loses books. Its first failures were all of the checker: it held a machine to a bar that was overwritten before
any node had read it, and took two changes that no node saw apart for two. Once `--resume` was split from `--accept`, 4 of 200 failed because it also took for acknowledged a bar that had only ever been in an unreadable file.
