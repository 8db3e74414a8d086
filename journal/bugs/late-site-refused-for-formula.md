# A late site was refused because a formula was blank there

**Found by** a tester, as `late_site_refused_for_formula`. A covariate was `ln(crp)`, a hospital that records zeros was down for seconds, and the study failed.

**Cause.** The plan gave an unheard site's derived column blanks only if its sources had some.

**Fix.** It also leaves room for blanks if any step behind the column is a logarithm or a root of a column, or a division by one. Trying the formula on registered quantiles would miss rare zeros.
The same code serves a derived outcome.

**Test.** `tests/planning/test_late_formulas.py`.
