# With seven coordinators, a large sealed summary was refused

Found by a model tester of the operator's tools, in 0.7.0. Outside script: `seven_coordinators_lose_the_fits`.

- **How it showed.** Every fitting summary got `Bad Request`, and the study failed with `'odds'`.
- **Cause.** Its envelopes are in the URL, which passed the server's limit of 8,190 bytes.
- **Fix.** The limit is 256 KiB. The tester's second cause is still open: if no fitting round is answered, the final models can need a part of the Census that was not asked for.
- **Test.** `tests/faults/test_authorisation.py`
