# 9,000 pairs of brackets stopped every site, even after cancelling

Found by a model tester of the clients. Script: `brackets_stop_every_site`.

**How it showed.** Another analyst's 1 s study was still in Profile after 90 s.

**Cause.** Brackets did not count as nesting, and `and_terms` read the text again for each pair, while it held the site's turn.

**Fix.** Brackets may nest 200 deep, which leaves two pairs for each level and each operation that the other limits allow. They are stripped in one pass.
[code-lists-starve-others](code-lists-starve-others.md) has the turn. The dry run now gets 400, and the other study took 1 s.

**Test.** `tests/study/test_limits.py`. **Cost.** The new limit.
