# Older patients excused a site that missed most events

**Found by** a model tester of the fixes to estimates, with `older_site_excused_for_fewer_events`. It came in with [the fix for referral centres](referral-centre-replaced.md), and [the next fix](payer-mix-excuses-miscount.md) left it. 0.3.0 flags the site.

**How it showed.** One of six sites captured a quarter of its events, and its patients were 12 years older. In 2 of 5 draws it was included with no warning: -0.073 for -0.090.

**Cause.** The excuse had no sign, so sicker patients excused a lower risk.

**Fix.** The request's shared outcome model, at the site's part of Table 1, says which way each covariate moves its risk (`risk_directions.py`). Those that move it the other way excuse nothing.
The site is discordant on five seeds of five. `referral_centre_replaced` and `payer_mix_excuses_miscount` still pass.

**Tests.** `test_case_mix.py::test_sicker_patients_do_not_excuse_a_lower_risk_nor_healthier_a_higher`. `test_sicker_patients_are_excused_by_a_covariate_of_any_kind` is the guard.

**Still open.** The replacement follows the modifiers alone, and this study names none. So it is -0.079 to -0.084 for -0.090 and the interval misses, as in 0.3.0 (-0.081), though with the warning.
No fix was tried. `test_the_interval_covers_when_a_miscounting_site_has_sicker_patients` is expected to fail.
