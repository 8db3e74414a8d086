# A site with a reversed outcome stayed in if it had planned the study with one other

Kept as an expected failure since [intervals first allowed for it](mirrored-site-passes.md).

- **How it showed.** When a third site answered late, the estimate was still off centre in a wide interval. In a trial it was silently wrong: none of 12 intervals covered.
- **Cause.** The planner saw that the two sites' fits opposed each other, and then forgot it. Neither is asked again once a version is published.
- **Fix.** The Score request names the two (`disputing`). If the other sites treat the same kinds of patient, the bias that adjustment takes out shows which is reversed, and the combiner sets it aside (`outvoted.py`).
  Otherwise intervals allow for either being reversed. Neither happens if the two sites' patients lie apart on some number, as children do.

Three sites, of which the third is late, in 12 draws each. The wrong site was never set aside in these, but [was where the third had missing outcomes](missing-outcomes-turn-the-vote.md).

| Network, and rows a site | Set aside | Covered before, and after | Half-width before, and after |
|---|--:|--:|--:|
| Reversed, 1,000 | 2 | 10, 12 | 0.15, 0.16 |
| Reversed, 3,000 | 12 | 11, 12 | 0.14, 0.027 |
| Reversed in a trial, 6,000 | 0 | 0, 9 | 0.014, 0.12 |
| Reversed, and the third has another policy, 6,000 | 0 | 10, 12 | 0.12, 0.13 |
| Sound, with younger patients in whom age acts the other way, 6,000 | 0 | 12 after | 0.014 after |

Sound networks with a contrary policy, or harm at one site, had no dispute in any draw. On real nodes, version 1 gave 0.002 for a true -0.1, and version 2 gave -0.092 without the site.

- **Test.** `tests/estimation/pipeline/test_outvoted_sites.py`. Two older tests asked that the site stay in with a warning. They now ask that it be refused, and still that the intervals cover.
- **Cost.** The site counts against the coverage rule. If that then fails, the study closes and names it, and the version of two sites stands with its warning.
  A site whose like patients truly fare the other way is set aside, as the check at planning would do.
- **What failed.** Doubting both only where neither was in doubt already left trials at 1 of 12, since the risks often pointed at the sound one.
- **Open.** In a trial, at small sites, or where the third site treats other patients or lacks outcomes, it stays in, and the estimate is off centre.
