# A network that old disks had stopped looked ready to Prometheus

Found by a model tester of the operator's tools, in 0.7.0. Outside script: `stopped_network_raises_no_alert`.

- **How it showed.** Every call got 503, and `fedeffect_ready` was 1.
- **Cause.** The gauge knew only of the majority.
- **Fix.** It is also 0 after a loss has shown, and while a restore or a cold start awaits confirmation.
- **Test.** `tests/end_to_end/test_old_homes.py`
