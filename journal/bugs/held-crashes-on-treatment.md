# `site held` crashed on a study of time on treatment

**Found by** the list of known bugs: `held_crashes_on_treatment`. That hid every later study too.

**The cause.** Nulls were dropped only from a list of named sections, and TOML has none.

**The fix.** They are dropped at any depth.

**Tests:** `test_a_held_study_is_shown_whatever_it_leaves_unset`.
