# A campaign through Table 1 was free at a large site

**Found by** a model tester of the hospital's controls, with `table_one_campaign_is_free`. At 64,000 rows, 96 covariates written for one patient gave a squared z of 23 to 28 after 60 studies, and the ledger was empty.
Every charge was a share of the outcome's cost, which falls with the site's size and was dropped as negligible.

**The fix.** Derived covariates are charged by the noise that Table 1 really has, for whatever the study's own entry leaves uncharged. That campaign is held after 11 studies.

**The cost.** Studies with derived measurements are now entered at large sites too, which read their table for the check now and then.

**Test:** `test_covariates_for_one_patient_are_charged_where_the_outcome_costs_nothing`.
