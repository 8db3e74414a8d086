# After a landmark, patients who had already had a secondary outcome were weighted back in

**Found by** a tester, as a lead in the list of known bugs.

**How it showed.** Its risks were 0.46 and 0.37, for 0.41 and 0.34 among those at risk.

**Cause.** A flat table listed those patients as having no record of it, so like patients were weighted up to stand for them.

**Fix.** They are listed as not at risk, as they were in OMOP tables.

**Test.** `test_after_a_landmark_a_secondary_risk_is_of_those_who_had_not_had_it`.
