# A regional registry of deaths was questioned

**Found by** a tester. 0.5.0 took such a table where death only competes.

**Cause.** The fix of `competing_deaths_of_nobody_pass` took every stranger's death for a patient's with a broken id.

**Fix.** `data/omop/registry.py` looks at the dates. Where observation ends at death, a broken id leaves a patient who seems to leave on that very day. The strangers are true ones if no more leave on their days than some weeks to either side, and broken ids would have shown. Elsewhere, as with few strangers or periods that do not end at death, the tables cannot tell and the hospital is still asked. A few broken ids in a large registry can hide within chance.

**Test.** `test_a_regional_registry_is_told_from_broken_ids_by_the_days_on_which_people_leave`.
