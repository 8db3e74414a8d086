# One variant was scored with another's predictions

**Found by** a model tester of a hospital's node, in `kept_predictions_of_other_models`.

**How it showed.** Two variants of a series differed only in a categorical modifier. The second published a risk difference of
+103 for a truth of -0.10.

**Cause.** A site chose between the wider cohort's models and its own by its flagged columns, which depend on the modifiers.
The kept predictions were keyed on a hash that leaves the modifiers out. So one predictor's packed indices were decoded with
another's tables.

**Fix.** `core_of` now returns a request, and not a hash of chosen fields. The shared rounds and the site's models are computed from
that request alone. `site_models` returns the predictor with its key, and all that is kept from a predictor has that key in its own,
with a hash of the site's own changes to the encoding. The choice of models turns only on whether a column was rescaled.

The other caches were read too:

| Cache | Finding |
|---|---|
| Kept answers | Skipped vetting: [its own entry](dry-run-reuses-unvetted-answer.md) |
| The encoded cohort | Keyed on `min_cell` alone of the limits. It now has them all |
| A silent site's bound | Did not depend on which columns can be trusted. It now does |
| Masks, distinct values, the coordinator's plans and estimates | Keyed on their inputs |

Working folders and kept answers are named by the release, so nothing that 0.3.0 kept is used.

**Test.** `test_reuse.py::test_variants_that_share_a_wider_cohorts_models_give_the_same_bytes_in_either_order`. The script now gives
-0.1013, with a fresh network's digest.

**Cost.** A study with subgroups or modifiers encodes its cohort twice, once without them. It was not timed.

**What failed.** My first key put the limits through canonical JSON, which refuses the infinite `mu` of a site with no noise.
