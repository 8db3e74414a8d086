# `client.predict` read a zoned timestamp in UTC

Found by a model tester of the clients and connectors. Script: `client_predict_zoned_time`.

- **How it showed.** One profile had -0.075, where the command gave -0.204.
- **Cause.** NumPy's timestamps have no zone.
- **Fix.** Profiles use the sites' own conversion.
- **Test.** `tests/client/test_profiles.py`
- **Cost.** None.
