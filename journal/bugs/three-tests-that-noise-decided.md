# Three tests that one draw of the noise decided

A change of the requests redrew all the noise, and these failed. Each was measured on further draws.

| Test | What the draws showed | Now |
|---|---|---|
| `test_a_sites_own_effect_has_it_too` | Sites' own intervals cover 94% in 500 studies, so 27 of 30 fails about one time in ten. The network's interval covers 91% there, with 120 controls that stand for most of the treated | 105 of 120. A true 85% passes that 27% of the time, and passed the old limit 32% |
| `test_a_harmless_lab_costs_nothing_on_average_with_every_allowance_in_place` | One site is 3.4 standard errors out by chance. In one pair the noise showed it only in the study that lacks the lab, and the ratio of 1.41 was that site's. The other 23 were from 0.96 to 1.07 | Such a pair is compared without that site. The limits are the same |
| `test_separation_in_both_models_gives_the_right_effect_for_every_population` | In its ninth world the overlap interval passes its limit in 15 of 110 draws, and did in 13 of 110 before this release's redesigns. Noise in the balancing, which serves everyone, moves it | The median of its three draws must meet both limits, and all three must be near the truth. The single draw's limit is a strict expected failure over 80 draws, P42 |
