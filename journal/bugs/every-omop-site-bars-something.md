# If every OMOP site barred some concept, no bar was allowed for

**Found by** the list of known bugs: W35.

**How it showed.** One site barred a confounder and the others barred something else. The result had no allowance and named nobody.

**The cause.** A site said only whether it barred any listed concept, so different bars looked like one that all share.

**The fix.** A site marks which listed concepts it bars, in 128 bytes that depend on its policy and the request alone. Bars that all share are ignored.
If every site still has one, the suspects are the sites with the bar that best divides the sites' effects. Treating all as suspect would leave nobody to compare with, and widen any such study by about 0.15 standard deviations each way.
Only one such bar is weighed, and choosing the best of several makes a false alarm likelier. Neither was measured.

**Tests:** `tests/data/omop/test_blind_sites.py::test_a_barred_concept_is_allowed_for_though_every_site_bars_something`.
