# A fault that a second plan found midway was forgotten

**Found by** a model tester of the sites and rounds, as a lead. It was shown in simulation.

**How it showed.** A site refused a Fit round of the second plan as unfit, as one with a reversed outcome does, and then went offline. The plan was given up, and the study published that site's first summary.

**Cause.** Only refusals of Profile and Score were carried back to the first plan.

**Fix.** Such a refusal of any round of a second plan is noted as it closes, or as the plan is given up.

**Test.** `test_replanning.py::test_a_fault_that_a_second_plan_finds_midway_is_not_forgotten_when_it_is_given_up`.

**Limit.** The verdict is the site's, since it alone knows whether its patients lie apart. One that leaves before it has given any used to have its first summary published (W56).

**W56 no longer reproduces.** No round of fitting now asks a site for such a verdict. The combiner gives it, from the first plan's Score summaries. With a faulty site and one other planning, and two late, a reversed outcome and swapped arms were each refused in 20 of 20 draws, and a wrong join in 19.
Those ran in one process, with no second plan. `test_a_faulty_site_needs_no_second_plan_to_be_refused` holds this.
