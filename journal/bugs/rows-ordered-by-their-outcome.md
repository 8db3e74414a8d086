# Rows with no identifier were ordered by their own treatment and outcome

**Found by** a tester, with `plain_fit_diverges_at_size`.

**How it showed.** A table of 2M rows with one confounder gave +0.29 for a true -0.10. At 600,000 rows with two age bands, ten draws of ten were wrong.

**Cause.** A row's key was the plain sum of one hash for each cell. A page is a range of keys, so within it the treatment and the outcome were waves in the other columns. The search found those waves.

**Fix.** `content_keys` mixes the sum before it orders anything, and the function that gives the sum is now named for what it is. The snapshots' layout is 7, so a node sorts its table again
and begins no study on an older copy. A study that has begun keeps its own.

The new order gives a table another version, which `redated` took for other rows: a stated `extract_date` would have given way to the file's date at the upgrade. It now compares versions only within one layout.

**What else takes keys as random.** We read every use of a key.

| Use | Verdict |
|---|---|
| Pages, leading rows and the samples of profiles | Ranges of keys. Sound once the keys are mixed |
| Folds, a patient's sampled rows, a grace period's first choice, the lasting sample | Each mixes the key with a salt. Sound |
| The order of one patient's rows, in flat and OMOP tables | Mixed already |
| The comparison of exports, and the fingerprint of copies | They mix after each cell |
| The order of matching | Sound at one site, and wrong across sites: [another bug](like-sites-match-the-same-controls.md) |

**Cost.** Each flat site sorts its table once after the upgrade. A table with no identifier gets new keys, so its lasting sample of 97% of the patients is drawn once more.

**Result.** The script passes on seeds 1 to 3, and so does its control.

**Tests.** `tests/site/tables/test_order.py`.
