# A `survived` that was 1 for everyone passed

**Found by** the fixer of [constant-outcome](constant-outcome.md), and kept as an expected failure.

**How it showed.** One site of four had `survived` filled with 1, and was included with no effect. The same table written as `died` = 0 was refused.

**Cause.** An evaluated outcome can be aimed at a patient, so a few deaths must look like none. But a stored column cannot be, and only its zeros were judged.

**Fix.** Where the outcome reads one stored flag, a site is refused if that is 1 in every row, and the lowest share of 0 at most sites gives it 50.

**Test.** `test_constant_outcomes.py::test_a_filler_that_gives_everyone_the_usual_answer_is_refused`. A site with four deaths, and one of 250 rows with none, stay in.

**Cost.** As with zeros, a large hospital where truly nobody dies is refused, and the refusal tells that nobody did. Ones pass in an outcome of several columns, since `inpatient` may be 1 for all.
