# An outage that touched everyone's follow-up was missed

A tester of 0.5.0 found it (`omop_outage_long_horizon`). The effect was -0.090 for -0.15.

**Cause.** A gap counted only if some whole follow-up lay outside it.

**Fix.** Patients inside and outside a gap are compared at the same stage of follow-up.

**Test.** `test_an_outage_is_found_though_it_touches_everyone_s_follow_up` in `tests/data/omop/test_outages.py`.
