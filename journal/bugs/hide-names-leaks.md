# `--hide-names` printed hospitals' names, and dropped a subgroup

Found by a model tester of the console, in a browser. It has no script.

| How it showed | Cause | Fix |
|---|---|---|
| A site outside `[sites] only` was named in the title | Only the estimate's sites were known | The report is given every site of the network |
| `450102` and `K` stood in a series' changes and reasons | Bare numbers and letters are taken for counts and words | They are hidden as items of a list there, and numbers of five digits or more everywhere |
| One of two subgroups vanished | Both became "from another site", and one key replaced the other | Other sites are numbered at random, and labels that would collide get a suffix |
| `central_line` became "Site 1_line", and a series' id was rewritten | A short name was replaced inside a word | The whole word is hidden, and the id is a code |

**No fix is possible for two.** A nickname cannot be known. And with a hospital called `north`, the value `north` may be it or a region: leaving it may name the hospital, and replacing it beside `south` may too.

**Test.** `tests/console/test_hidden_names.py`.
