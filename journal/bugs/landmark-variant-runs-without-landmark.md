# A variant lost a follow-up that it needed

**Found by** a tester of [the fix for timed variants](timed-variant-refuses-series.md) (`landmark_variant_runs_without_landmark`, `survival_variant_loses_follow_up`). No release had these.

**Cause.** An untimed outcome took a variant less its follow-up. But a landmark also defines the arms, so the result had immortal time. And a variant that made its own study timed lost its follow-up too.

**Fix.** A variant with a landmark or a time of treatment is skipped for such an outcome. Whether a study is timed is read after the variant.

**Tests.** `test_a_landmark_variant_is_not_run_without_its_landmark`, `test_a_variant_may_time_a_binary_study_beside_a_timed_outcome`.
