# An approval could not be taken back

Found by a model tester of the hospital's controls. Script: `approved_cannot_be_rejected`.

- **How it showed.** `site reject` just after `site approve` said that no such study waits, and 7 summaries then left.
- **Cause.** Only an undecided study could be decided.
- **Fix.** A rejection also replaces an approval. The gate already checks it before each message.
- **Test.** `test_an_approval_can_be_taken_back`
- **Cost.** None.
