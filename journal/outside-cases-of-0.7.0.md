# The outside cases, after the first fixes towards 0.7.0

All 371 ran once, on seed 1 and without their controls, on a busy machine. Eight had gained the command `site refresh` ([the list](refresh.md)). The code was that of about forty commits before this entry.
361 were right, five skipped, and five wrong. Of the skips, four need the program of an old release, and one needs etcd as the arbiter.

| Case | Why it is wrong |
|---|---|
| `postgres_column_named_q` | It updates the database under a running site, so the study waits for `site refresh`. It is a ninth case that needs that command, and was not run with it |
| `queue_and_restore` | A site that was off during the restore [must now confirm](witnessed-restores.md). It passes with `site rejoin` |
| `new_authority_revives_old_decisions` | It [lifts a bar by an edit](policy-in-force.md). It passes with `site policy --accept` |
| `first_plan_loses_envelopes` | It requires a second plan for a sound late site, [which there no longer is](answers-stand.md). It passes without that requirement |
| `small_omop_study_stays_confounded` | Its mean error was 1.08 standard errors, and is now 0.94, for a limit of 0.82. Seeds 2 to 6 pass. Pooled analyses of seed 1's patients give 0.86 to 1.01 |
