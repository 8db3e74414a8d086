# A new disk for each coordinator in turn lost a published study's envelopes

Found by a model tester of the core, in 0.7.0. Outside script: `new_disks_in_turn_lose_envelopes`.

- **How it showed.** The study closed at version 1 after a withdrawal and a late answer.
- **Cause.** Catching up copied only the ledger, which never holds envelopes.
- **Fix.** As it starts, a coordinator copies those of every open study for which it has none. It is not healthy until it has asked once.
- **Test.** `tests/coordinator/test_new_disks.py`
