# One concept of many held an outcome's events in an absent table

**Found by** a tester (`spare_descendant_holds_outcomes`, W63). The result was -0.144 (-0.158 to -0.129) for -0.2.

**Cause.** Up to 5% of a set's concepts could belong in a table that the site lacks, since large sound sets always have a few. The site cannot know how much they are used.

**Fix.** Other sites can. In Profile each says, by a noisy threshold, in which of its descendants' domains a set has more records than could be lost. Later requests carry those domains, and a site that lacks one is left out, whatever the set's role.
If no site that answers Profile has the table, their pooled rows lack those records too, and only the share of concepts is left to go by.

**Test.** `test_other_sites_records_say_whether_a_table_can_be_spared`.
