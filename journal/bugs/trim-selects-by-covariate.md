# A column acted in a role that the policy had not given it

**Found by** the outside case `trim_selects_by_covariate`, and a lead on `follow_up.competing`. With `covariates = ["hiv"]` and `trim = [0.5, 1]`, a study of just the patients with HIV
published, though the policy allowed that column only as a covariate.

**Cause.** A column's role was the key under which the study named it, and not what the study did with it.

**Fix.** The policy is checked against `study/roles.py: acts`. We went through every key of a study, and four make a column act in a second role: `trim`, a competing event, a landmark
and a time of treatment. `estimand` only weights patients, and gives no figure for a group. `uses` stays as it was, since the checks of coding choose what to ask by its roles.

**Cost.** A hospital that lists columns by role may have to list more before such a study runs. The refusal names the column, the role and the key. A tester met this as `follow_up_role_now_declined`.

**Test.** `test_a_column_needs_every_role_in_which_it_can_act`.
