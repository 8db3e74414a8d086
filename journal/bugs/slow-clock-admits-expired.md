# A coordinator with a slow clock admitted an expired certificate

Found by a second model tester of the operator's tools. Script: `slow_clock_admits_expired`.

**Cause.** A certificate had to be expired by the coordinator's own clock *and* by the median of all, so one slow clock was enough to admit it.

**Fix.** The median alone decides. **Test.** `test_expiry_goes_by_the_coordinators_median_and_not_by_this_clock`.

The script's network failed to start in 6 of 18 tries. That was its faked clock: the coordinator that had it got "Invalid argument" while waiting for `etcd --version`.
