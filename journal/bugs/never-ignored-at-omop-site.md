# `columns.never` did nothing at an OMOP site

**Found by** the outside case `never_ignored_at_omop_site`. With `never = ["sex"]`, a study of the hospital's women published, and `site check` said nothing.

**Cause.** The gate returned early for OMOP studies. `never` closed the gate only where the policy listed no domains.

**Fix.** It now closes the gate either way, and the refusal and `site check` give the cause. Denying only studies that use a column of that name would have looked like a fix, and been none:
an analyst names the concept sets, so `never = ["hiv"]` would stop nobody who called it something else. Every study reads sex and age, so for those the two come to the same.

**Test.** `test_a_denied_column_closes_the_gate_of_an_omop_site`.
