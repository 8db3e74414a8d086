# A variant's second plan dropped a site that only the main study could not use

Found by a model tester of the core under faults. Script: `second_plan_drops_sound_site`.

- **How it showed.** A site with 45 days of follow-up was left out of a 30-day variant of a 90-day study, but only if another site came back during Score. With 23% of the rows it made the variant fail.
- **Cause.** [Our own fix](second-plan-forgets-a-fault.md) kept every refusal of a second plan for good. A variant's second plan runs the main study's rounds, whose refusals are about the wider cohort or horizon.
- **Fix.** The planner marks that study's Profile as `borrowed`, and its refusals are not kept. Score judges the site for the variant itself.
- **Test.** `test_a_refusal_about_a_wider_study_does_not_leave_a_site_out_of_this_one`.
- **Cost.** None.
