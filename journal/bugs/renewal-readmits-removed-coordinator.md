# An old copy of the authority let a removed coordinator back in

Found by a model tester of the fixes to restores and membership. Script: `removed_coordinator_renewed`.

- **How it showed.** Its waiting renewal was signed after the `shrink`, and it then got 200 from `/v1/network`, `/v1/health` and `/metrics`.
- **Cause.** The fix for [old-authority-copy-and-reused-name](old-authority-copy-and-reused-name.md) took any unlisted certificate that was signed after the list for a newcomer's. Its own test pinned that.
- **Fix.** That part is undone. A date counts only for a name that the list has, and for the undated lists of 0.3.0.
- **Test.** `test_a_dated_list_refuses_a_removed_coordinator_whenever_it_was_signed`
- **Cost.** A name that is added again with an old copy of the authority is refused by a node until it has the new list.
- **What it left.** See [renewal-passes-for-newcomer](renewal-passes-for-newcomer.md).
