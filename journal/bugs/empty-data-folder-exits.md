# A site with an empty data folder was said to exit while its table was away

**Found by** the list of known bugs: H18.

**The cause.** It was seen before 0.5.0, and not tried again. It does not reproduce: a site tells that it has run before from its release log and its decisions, which are outside `data`.

**The fix.** None was needed.

**Tests:** `test_a_site_with_an_empty_data_folder_waits_for_a_table_that_is_away`, which passed with no change.
