# Short withdrawals failed a study, as if no plan could suit it

A lead of a model tester of the core, from `flapping.py`. We showed it in the simulator.

- **How it showed.** Studies ended with "None of the study's plans suited".
- **Cause.** Any three plans were the limit, and a round does not wait for a site that has withdrawn.
- **Fix.** The limit applies only to a site that is there and declines a planning round, which it would do again. Any further plan needs a new fault, so this cannot loop.
- **Test.** `tests/coordinator/scheduling/test_new_plans.py`
