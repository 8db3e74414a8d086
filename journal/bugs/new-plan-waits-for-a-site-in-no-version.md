# A new plan waited for an offline site that was in no version

Found by a model tester of the core, in 0.7.0. Outside script: `new_plan_waits_for_a_site_in_no_version`.

- **How it showed.** A hospital with 75% of the patients stayed out until the late days ended.
- **Cause.** The sites that one plan was for were carried through the version into every later plan. Our test then found a second way: a plan for one late site, which had gone offline, kept every other late site out.
- **Fix.** A plan for a later version waits for the contributors, and for its own late sites only until another late site has answered.
- **Test.** `tests/coordinator/scheduling/test_new_plans.py`
