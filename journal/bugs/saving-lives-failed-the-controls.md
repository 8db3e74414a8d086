# A drug that lowered mortality failed a sound negative control

**Found by** a tester, as a lead in the list of known bugs.

**How it showed.** With death competing, a timed control drew "some confounding probably remains" in three draws of three.

**Cause.** The check read the control's risk, which truly rises if more patients live to have it. The calibration of risk ratios took that for bias too.

**Fix.** Where a study has a competing event, both read a timed control's hazard ratio.

**Test.** `test_a_drug_that_saves_lives_does_not_seem_confounded_for_that`.
