# An old policy file lifted later bars (L12)

**Found by** testers: `put_back_while_stopped_lifts_bar` with `WAY=edit`, and `bar_in_standbys_file_is_lifted` with `WAY=both`. A plain `cp` of an old file did it too.

**The cause.** The site guessed from dates and contents whether a person had meant to loosen the policy. And machines with like files had one entry between them, which either could end.

**The fix.** [No file gives back what was taken away](../policy-in-force.md), and an edit ends only its own machine's entries. The rest takes `site policy --accept`.

Two leads closed with it. `--accept` now takes a mended file that no node has read. A copied home no longer ends the original's mistake, unless it has the same host name and path, and so cannot be told from the original with an old disk.

**Tests:** `test_an_old_file_with_a_new_date_lifts_no_bar_until_it_is_accepted`, `test_a_bar_that_both_files_have_holds_on_the_machine_whose_file_drops_it`, `test_no_earlier_file_lifts_any_restriction_of_the_last`,
`test_a_mended_file_can_be_accepted_before_any_node_has_read_it`, `test_a_copy_of_a_home_does_not_end_the_mistake_of_the_original`.
The simulator now puts files back with new dates too, and its checker lets no file lift a bar that an earlier file of that disk lacked.
