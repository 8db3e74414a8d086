# Hospitals with no identifiers all matched the same controls

**Found by** looking for other faults of the kind of [the order of rows](rows-ordered-by-their-outcome.md). It has no outside script.

**How it showed.** 60 sites of 1,500 rows had three flags and no `patient_id`. With 1:1 matching, eight draws were -6.7, 8.5, 7.8, -5.7, -1.5, 2.6, -11.6 and 8.9 standard errors off. Weighting was right, and so was matching with identifiers.

**Cause.** A key is a hash of a row's cells and of its number among its twins. So "the third control with these flags who died" has one key at every hospital. Ties between controls are broken by the key, so every hospital
made nearly the same draw, and its error did not average away. The variance took the draws as independent.

**Fix.** The order of matching is salted with the site's name. The same draws then have a root mean square of 0.9.

| Other way | Why not |
|---|---|
| Salt the keys themselves with a hash of the table | One new patient would change everyone's key, and the privacy budget follows patients from one extract to the next by their keys |
| Salt the folds too | The fingerprint of copied tables needs equal folds. Weighted studies showed no harm: 0.7 with or without identifiers |

**Test.** `test_like_hospitals_with_no_identifiers_do_not_all_pick_the_same_controls`.
