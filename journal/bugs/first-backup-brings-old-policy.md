# A backup from before a site's first start brought back its first policy

Found by a model tester of the operator's tools. Script: `first_image_brings_old_policy`.

- **How it showed.** The restored home answered for a column that had since been denied.
- **Cause.** `keys/pin-secret` was made at the first start, so that backup could not read the kept policy.
- **Fix.** `enrol accept` makes it.
- **Test.** `test_a_home_can_read_the_kept_policy_from_the_moment_that_it_is_enrolled`
- **Cost.** None. Such a backup that 0.3.0 made still lacks the secret.
