# A modifier's commonest level took in every level that had no term

Found by a model tester of the answers themselves, with `modifier_commonest_level` and `modifier_small_sites`.

**How it showed.** The commonest of 20 diagnoses had no effect, and was given -0.077 (-0.088 to -0.067). With ten rare levels at forty sites of
250 rows, it was given 0.25 (0.19 to 0.31).

**Cause.** The first level is the basis's reference. Levels beyond the twelfth, unnamed ones, and those that a site withholds as too few all had
every flag at 0, and so counted as it.

**Fix.** A category with more than two codes has a last term, for any other level. A site's withheld levels join it, and it is under the small-cell
rule itself. If it is still too few, they stay in the reference. Profiles then allow for up to 16 patients a site, at the share and the gap that the
other sites show (`hidden_levels.py`). On three seeds the first script gives 0.004, -0.016 and 0.014 (each ± 0.015), and the second 0.03 to 0.045 (± 0.09).

**Tests.** The first three in `tests/combining/profiles/test_modifier_levels.py`.

**Cost.** One more column for each text modifier. The reference's interval is about half as wide again in both scripts, as it rests on its own patients.

**Left open.** If every site withholds a level, nothing shows its gap. That was [mended later](level-that-every-site-hides.md).
Imputing the hidden share was considered and not built: it errs the other way where small sites truly have nobody with the level.
