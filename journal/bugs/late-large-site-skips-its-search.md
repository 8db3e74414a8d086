# A large late site sought no terms of its own

Found by a model tester of the core under faults, in `late_large_site_skips_its_search`. [The entry on late sites](late-sites-confounding-not-learned.md) has the cause, the fix and the test.
