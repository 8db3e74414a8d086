# A restore lost a policy that had changed while its site was withdrawn

Left open by the fix for [policy-not-kept-while-out](policy-not-kept-while-out.md), whose author found it.

- **How it showed.** An older disk that rejoined after the restore allowed the denied column.
- **Cause.** A withdrawn node does not poll, and sent each policy once. A coordinator's home kept the withdrawal without it.
- **Fix.** The answer to each repeat of a withdrawal has the hashes of the kept policies, and a node whose own is not among them sends it. For a node that has stopped, the homes keep the sealed policies with the withdrawal.
- **Test.** `test_a_restore_keeps_a_denial_from_while_the_site_was_withdrawn`, with each keeper alone and with both.
- **Cost.** Each withdrawn site's sealed policies in every coordinator's home. A withdrawn standby now takes on the other machine's restrictions as they are made.
- **Not chosen.** Asking at every repeat. A withdrawn site would not be silent, and its log would grow by two lines every 5 s.
