# The OMOP example missed emergency admissions

Found by a model tester of the connectors. Script: `omop_emergency_admissions`.

- **How it showed.** -0.012 (-0.024 to 0.001) for -0.1.
- **Cause.** It took only the visit concept 9201.
- **Fix.** It takes 9201, 262 and their descendants. It also gives `early_anticoagulation` and `treatment_day`, as the
  worked study names them.
- **Test.** `tests/data/sources/test_postgres.py`
- **Cost.** None.
