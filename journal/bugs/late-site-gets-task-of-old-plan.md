# A late hospital was handed a replaced plan's task for ever

Found by a model tester of the core, in 0.7.0. Outside script: `late_site_gets_task_of_old_plan`.

- **How it showed.** It got 404 on every fetch, and the result said that it had not answered.
- **Cause.** Late tasks were kept by study.
- **Fix.** They are kept by round. The driver and the list of tasks also ignore a stage that is not the one they asked about.
- **Test.** `tests/coordinator/scheduling/test_new_plans.py`
