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
- **An edit ends only its own machine's entries.** A copied home makes its own.
- **No file gives back what the hospital took away.** An entry stands if it has a restriction that both the new file and any other policy in the log lack.
- **Whatever is left needs a person:** `site policy --accept`.

## Why a person must confirm

Take two histories. In one, an officer bars a column and later deletes that line. In the other, she bars it, and the earlier file is copied back with `cp`. The file, its dates, the book and the log are the same in both.
So we ask only whether the file *could* be an old one, edited or not, which the log can answer.

An earlier design guessed. It took a file for an edit if it was dated after the last one, let the machine that answered adopt the others' entries, and split entries into a lifted part and a remainder.
Testers got past it in three ways ([L12](bugs/old-file-lifts-later-bars.md)). Its code is in `paths/edits_told_by_dates.patch`.

One comparison of dates is left, and it can only keep a restriction: a file that is dated before the last one arrived counts as an old one, though no node has read it.
A draft that no node has read, copied without its date, can lift a bar that every policy in the log has had. That is the same event as allowing a column for the first time.

## Options

| Option | Why not |
|---|---|
| Every loosening needs a command | Each hospital would need it to allow a new column, and `new_authority_revives_old_decisions` allows one by an edit |
| Words that were seen before need a command | An old file that is then edited has new words |
| Count only policies with lower numbers as old | It would spare the command where both machines' files are edited. But a new standby numbers its first entry before it has seen the log |
| A revision number in the file | The officer must raise it, and no present file has one |

These were weighed by reasoning, and none was built.

## What it costs

0.5.0 obeyed every edit. It now takes `--accept` to undo a tightening, to loosen anything with a standby, and to loosen anything after a new secret, host name or path.
A file that lies empty for over 1 s is a tightening. An edit that gives something back lifts nothing else either, until it is accepted. `up --policy` accepts its file.
A mistake on a machine that is then lost or renamed takes `site policy --resume`.
A change is entered 50 ms after it is seen, or 1 s if the file is empty or unreadable, since it may be half saved.

## Every loosening needs the command (0.7.0)

The exception for what no earlier policy allowed was the last hole (L12): a draft that no node had read, copied without its date, lifted a bar. It was also the reason for every use of dates.
Now an edit ends its machine's entries only if it is as strict as they are. That deletes `PolicyFile`, `arrived_at` and the search of earlier policies. The simulator's checker is stricter: only `accept` lifts a bar, and `put_back` also draws drafts.

The cost is one command when a hospital allows a new column. **The outside case `new_authority_revives_old_decisions` fails as written,** at its setup: it lifts a bar by replacing the file, which is L12's own event.
Four tests that pinned the lifting by an edit now accept first, or assert that the bar holds. `test_a_file_is_put_back_if_it_is_older_than_any_that_was_seen_unless_that_was_dated_ahead` went with the dates, for `test_a_draft_that_no_node_has_read_lifts_no_bar_until_it_is_accepted`.
`test_what_a_hospital_has_never_taken_away_needs_only_an_edit` and `test_a_new_policy_from_a_machine_whose_clock_is_ahead_lifts_a_bar` are renamed for what they now assert.
`test_a_copy_of_the_first_policy_file_is_no_new_decision_but_the_same_words_written_anew_are` had gone in 0.6.0 for the same reason: a copied first file binds.

## The simulator

The scenario `policies` edits, mistypes, misdates and puts back files, copies disks without dates, and loses books. Its first failures were all of the checker: it held a machine to a bar that was overwritten before
any node had read it, and took two changes that no node saw apart for two. Once `--resume` was split from `--accept`, 4 of 200 failed because it also took for acknowledged a bar that had only ever been in an unreadable file.
