# An authority that could not be written revoked nobody after the first

Found by a model tester of the operator's tools. Script: `read_only_authority_revokes_nothing`.

- **How it showed.** The first `network revoke` revoked, and ended with "Permission denied". Each later one gave the same error, and revoked nobody. 0.3.0 passes.
- **Cause.** The network's revocations were written into the authority before the new one was sent, since its generation was worked out from that folder.
- **Fix.** The generation is worked out from both in memory. The folder is written last, and a failure to do so is a note that says how to catch up. `network members --home` does the same.
- **Test.** `test_an_authority_that_cannot_be_written_revokes_every_time`
- **Cost.** None.
