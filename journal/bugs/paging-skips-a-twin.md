# Paging skipped a study that shared its place with another

**Found by** a model tester of the core, with `paging_skips_a_twin`: 5 of 10 studies were listed.

**The cause.** A study's place is the count of studies and five digits of its id, so two that are submitted together can share one. `before` was a place.

**The fix.** Studies are ordered by place and id. `before` is still a number: the place, and how many of its studies have been listed. A site's catch-up pages in the same order. The study's id would have been a simpler cursor, but changes the
field's type. It costs nothing.

**Test:** `test_pages_list_each_of_the_studies_that_share_a_place_once`.
