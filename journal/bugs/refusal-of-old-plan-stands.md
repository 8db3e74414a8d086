# A site that restarted during the plan made for it was left out for good

Found by a model tester of the core, in 0.7.0. Outside script: `refusal_of_old_plan_stands`.

- **How it showed.** The study closed, and gave the site's refusal of the first plan as its reason.
- **Cause.** A refusal of Score stood for any site that missed a round of the next plan.
- **Fix.** None stands if the new plan is for that site, or if it only stood for a withdrawal.
- **Test.** `tests/coordinator/scheduling/test_replanning.py`
