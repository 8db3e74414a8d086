# Collection counted a file twice, and a test failed now and then

Found by CI, on a busy machine: `test_collection_drops_only_what_nothing_needs` counted three files dropped where two were unneeded. We first feared that a needed one had gone.

- **Cause.** The scrubber listed a shelf, a collection deleted a stray from it, and the scrubber then reported that stray. It was deleted again, and counted. Each candidate is checked against the
  records before it is marked, so no needed file was at risk. A first collection could also come before the first survey had ended, and miss a stray for one turn.
- **Fix.** Only files that are there are counted, and a collection waits for the first survey. The old test is unchanged.
- **Test.** `test_collection_counts_a_stray_once_however_slowly_the_shelves_are_read` forces both orders.
- **Cost.** One look at each file that is deleted.
