# A new plan took the last place in the queue and never handed it on

Found by a model tester of the core, in 0.7.0. Outside script: `new_plan_strands_the_queue`.

- **How it showed.** Eight of ten studies stayed queued while nothing ran.
- **Cause.** A published study gives its place up between rounds, and that move did not make the scheduler admit.
- **Fix.** It admits after any move but one from a running round to a running round.
- **Test.** `tests/coordinator/scheduling/test_new_plans.py`
