# After `sudo fedeffect site withdraw`, the network was never told

Found by a model tester of the operator's tools. Script: `sudo_withdraw_never_told`.

- **How it showed.** The node ran as its own user. The command exited 0 and advised waiting, the site showed as offline, and every default study waited for it. 0.3.0 passes.
- **Cause.** The node now reads `withdrawn` for its stamp, and the file was root's, with mode 0600. So was whatever else root made in a home: `rejoined`, a renewed key, the site's database, a founded or restored ledger.
- **Fix.** `identity/owner.py`. A file that root replaces in a home is given to the owner of `keys` before it takes its name. When a command ends, so is whatever root owns under `keys`, `record` and `data/ledger`, and `data` itself. No link is followed. A `withdrawn` that 0.3.0 left unreadable counts as an empty one, since it had no stamp.
- **Test.** `tests/identity/test_writing.py`. Most of it needs root.
- **Cost.** Root's commands in another user's home open each file of those folders once. A node that is itself run as root, and a first enrolment by root, still make files of root's.
- **Not chosen.** Becoming the home's user, who may be unable to read the grant, the program, or files that root left earlier. Taking the owner of a file's folder, which would give away an authority's keys.
