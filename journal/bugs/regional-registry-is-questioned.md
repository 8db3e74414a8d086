# A regional registry of deaths is questioned

**Found by** a tester. 0.5.0 took such a table.

**Cause.** Every stranger's death may be a patient's with a broken id.

**Fix.** Tried and undone (`paths/registry_by_its_dates.patch`). It took strangers for true ones if no more patients left on their days of death than some weeks to either side. But a load that ends periods by joining `death` leaves no such trace, and [gave a wrong answer](unlinked-deaths-taken-for-strangers.md). Its tables are those of a registry, so the hospital is asked.

**Test.** `test_a_regional_registry_is_not_asked_about`, an expected failure.
