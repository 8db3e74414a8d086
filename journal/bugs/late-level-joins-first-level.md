# A late site's level of a modifier joined the first level

Found by a model tester of the core under faults, in `late_level_joins_first_level`. [The entry on values with no code](late-site-loses-a-confounder.md) has the cause, the fix and the test.
