# Held studies were listed out of order, and a test failed now and then

Found by CI: `test_held_studies_wait_for_the_hospital` failed once in three full runs.

- **Cause.** The fix for [code-lists-starve-others](code-lists-starve-others.md) made a task give up the site's turn while it reads its study. Two that came together could then
  be held in either order, and the list was in the order of holding.
- **Fix.** A task notes the time before it gives up the turn, and the list is in that order. The old test is unchanged.
- **Test.** `test_held_studies_are_listed_as_they_came_though_the_first_is_slow_to_read` forces the order.
- **Cost.** None.
