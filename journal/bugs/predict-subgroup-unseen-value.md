# A profile with an unseen value in a subgroup's column was taken to be outside it

Found by a model tester of the clients and connectors, with `predict_subgroup_unseen_value`.

**How it showed.** With the subgroup `ward = 'icu'`, the ward 'I.C.U.' and a blank both got the effect outside it, and not null.

**Cause.** Profiles were judged against the encoding, which has only the covariates.

**Fix.** The request also describes the other stored columns that subgroups read, from the sites' standing profiles, and profiles are judged against those too.

**Test.** `test_a_profile_needs_a_known_value_in_a_subgroups_column`, in `tests/combining/profiles/test_modifier_levels.py`.

**Cost.** A bundle names those columns' common levels and range, as it does a covariate's. They are the whole tables', so a value that only the cohort lacks
passes, and [rare codes and later dates](predict-subgroup-many-codes.md) do too.
