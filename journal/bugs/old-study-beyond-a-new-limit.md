# A study of 0.3.0 with over 200 brackets failed its audit, and stopped small sites

Found by a model tester of the operator's tools. Script: `old_deep_study_stops_sites`.

- **How it showed.** After the upgrade its bundle could not be recomputed. Sites whose budgets held it refused every analyst's plain study.
- **Cause.** [The new limit on brackets](brackets-stop-every-site.md) was in the parser, which also reads stored studies.
- **Fix.** The limit applies where a study is submitted, as the other new limits do. Reading brackets takes one pass however many there are.
- **Test.** `test_a_stored_condition_is_read_however_many_brackets_it_has` and `test_an_earlier_releases_study_with_too_many_brackets_for_this_one_stops_no_other`. Both failed without it.
- **Cost.** None.
