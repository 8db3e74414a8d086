# Late sites borrowed the bridges of sites unlike them

Found by a model tester of the core under faults, in `late_sites_borrow_wrong_bridge`. [The entry on late sites](late-sites-confounding-not-learned.md) has the cause, the fix and the test.
