# With a rare drug, a secondary outcome's risk without it was for other patients

**Found by** a tester, with the script `secondary_risk_with_rare_drug`. The random studies showed the second cause.

**How it showed.** With 3% treated, the risk was 0.230 (0.226 to 0.233), for 0.222. A continuous outcome was up to six standard errors off.

**Cause.** The healthiest patients were lowered in both arms, since the treated could not stand for them. Balancing also moves a large arm towards a small one's chance mix of patients. The main outcome's model undoes both, and a secondary outcome has none.

**Fix.** Sites sum the outcome over what the weights lack of the population, and both arms are moved by that. [The decision](../left-out-patients.md) has the trials.

**Test.** `test_with_a_rare_drug_the_controls_outcome_is_the_whole_cohorts`.
