# A variant was scored with models made on a site's previous extract

Found by a model tester of the core under faults. Script: `variant_scored_with_old_extracts_plan`.

- **How it showed.** A site refreshed its table while the main study was being planned. The variant gave -0.036 (-0.136 to 0.065), and -0.093 (-0.102 to -0.084) when run again on the same rows. Nothing was listed in `missed_planning`.
- **Cause.** The variant pinned the new table, and took the main study's Score request without comparing the two studies' tables.
- **Fix.** It takes that request only if every site that both have pinned has the same table in each. Otherwise it runs the wider rounds itself.
- **Test.** `test_a_variant_takes_the_main_studys_models_only_if_made_on_its_tables`.
- **Cost.** Such a variant takes as many rounds as the main study.
