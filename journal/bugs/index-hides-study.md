# A damaged index made a coordinator deny a study

**Found by** a model tester of the core, with `index_hides_study`: 404 for a study and for the whole listing, with good health. It widened a known issue, that a store of over 50,000 records served before it was checked.

**The cause.** Each record that is found is checked against its fingerprint, but nothing checked a search that found nothing.

**The fix** has three parts.

- An entry whose key has changed either hides itself or turns a binary search the wrong way, and both ways the search ends beside it. So a miss and a scan check the entry on each side against its record.
- A study or stage that the coordinator has seen, and that its store now lacks, is damage. That covers an entry that has vanished.
- Every store is inspected before it serves, whatever its size.

**The cost:** two more look-ups for a miss or a scan, and a longer start: 1.4 s for 150,000 records, on a busy machine.

**Tests:** `test_a_changed_key_in_an_index_hides_no_record` (15 cases), `test_a_store_that_loses_a_study_while_it_runs_does_not_deny_it` and `test_a_large_store_is_inspected_before_it_serves`.
