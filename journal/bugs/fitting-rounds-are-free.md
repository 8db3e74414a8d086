# Fitting rounds were neither counted nor charged

**Found by** the list of known bugs: K1. A coordinator that never asked for Score could have any number of them.

**Cause.** Their cost was part of Score's, and the budget was checked only at Profile and Score, either of which a coordinator can leave out.

**Fix.** The gate enters a question's fitting at its first round, and Score's charge replaces that entry. The first round is checked as the whole study would be.
The site counts a question's distinct rounds, under whatever ids they come, and holds it after 200 without a Score. A coordinator gives up at 100.

**Cost.** One more synced write for each study at each site.

**What is left.** The request also set the noise, which is [a bug of its own](a-request-sets-its-own-noise.md).

**Tests.** `test_fitting_rounds_that_are_aimed_at_one_patient_are_held` and `test_a_questions_fitting_rounds_are_counted_until_its_estimate_is_charged`.
