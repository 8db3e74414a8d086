# One judge of a site, and the search for code to delete

## The problem

Whether a site was trusted was decided in five places. `Mirrors` and a test for impossible risks each returned reasons to refuse it. `Agreement`, of 400 lines, both compared the
sites and overwrote their standings three times. `Network` then refused more of them, and worked out which readings to span. Which verdict won was a matter of the order of
assignments, and a new detector had to be threaded through all of it.

## The design

The code is in `combining/totals/judging/`.

- A detector returns `Finding`s, of six kinds. It never sets a standing.
- `standing_of` is the rule, in seven lines. `Verdicts` applies it, and says who is opened together and whom each reading leaves out.
- `Agreement` only compares. `given(findings)` makes the comparison again, and its borrowing is computed when it is first read.
- `judge.py` has the order of the detectors, which still matters: a site with swapped arms must be out before the others' levels are compared.

I recorded the inputs of 183 estimates from the tests of faulty hospitals, and ran both versions on them. Every estimate had the same bytes, and every grouping of sites was the same.
Between them they had all six kinds of finding. Only one had a better adjusted site, and none had swamping noise.

**It did not save the 25 kB that a review had guessed. It added 7 kB,** of imports and of words for the rule. The detectors are different statistical tests, each with a world that needs it,
and with the results held fixed there was nothing to merge. One Bayesian model of a site's faults could replace `discordance`, `outlying` and `likely_swaps`, but it would change estimates, and would need fresh worlds.

## Code that could be deleted

Live Python was 4,975 kB. These searches found about 1 kB.

| Search | Found |
|---|---|
| `vulture` | 38 names, of which one function was dead. The rest are read by templates, libraries or stored bytes |
| [The same with mypy's types](paths/dead_members.py), so that a common name hides nothing, and defaults that no caller overrides | 176 candidates, and five more small deletions |
| Runs of six like lines | 53 pairs, nearly all lists of fields or parameters |
| Functions with many of the same token sequences | Four copies of a lock on a folder, now `support/disk.py: locked` |
| [A probe in every block](paths/unreached_blocks.py), through one run of the whole suite | 730 of 16,987 blocks never ran. Nearly all are errors or rare cases. The rest were features with no test, such as `series.cancel`, `dictionary show` and `site policy --resume`, and not dead code |
| Compiled kernels that nothing calls | None |
| Branches for earlier releases | Nearly all read stored data, which must still open |
| [Switching off each optional stage of the learner](optional-stages.md) | Each is needed by some world |

So the size is in mechanisms, and not in waste. It falls only when a redesign removes the cause of several.
