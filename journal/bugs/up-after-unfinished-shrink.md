# `up` could not start after a shrink was cut short

Found by a second model tester of the operator's tools. Script: `up_after_unfinished_shrink`.

**Cause.** `up` rebuilt the list of coordinators from names and ports alone, dropping its revision and those who were leaving but still voted.

**Fix.** It keeps the latest whole list, from the authority or any coordinator's home, and starts the leavers too. `shrink` strikes them from the authority when it finishes.

**Test.** `test_up_starts_those_who_are_leaving_and_keeps_the_lists_revision`.
