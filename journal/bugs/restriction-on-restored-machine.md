# A restriction written on a restored machine was never kept by the network

Found by a model tester of the fixes on the hospital's side. Script: `stricter_policy_never_sealed`.

- **How it showed.** A still older image then allowed the denied column again.
- **Cause.** After catching up, the node noted its own stricter policy as if it had been sealed.
- **Fix.** A policy that was edited since this disk last sealed one is sealed as the next.
- **Test.** `test_a_restriction_that_is_written_on_a_restored_machine_is_kept`
- **Cost.** None.
- **Not chosen.** Sealing any stricter policy. An untouched standby would then undo each relaxing, which `test_a_standby_whose_policy_was_not_touched_does_not_undo_a_relaxing` guards.
