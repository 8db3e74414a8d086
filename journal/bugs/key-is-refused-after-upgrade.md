# A key of 0.6.0 got 409 after the upgrade

Found by a model tester of the operator's tools, in 0.7.0. Outside script: `key_is_refused_after_upgrade`.

- **How it showed.** An OMOP study could not be repeated, and a series that was cut short could not be finished.
- **Cause.** That release stored its default `covariate_days`, and later ones leave it unset.
- **Fix.** Such a record is compared under its own defaults, and the rest of its series is queued with them. A series of an earlier release is compared by its members' names and the studies that it has queued.
- **Test.** `tests/coordinator/test_repeated_keys.py`
