# A removal just after an outage was undone

Found by a model tester of the operator's tools. Script: `removal_after_outage_undone`.

- **How it showed.** `network remove` said that the site stays out until a restart, and it was back at once.
- **Cause.** The first poll after a break is held like any other. If it brought the removal, the node took itself for one that was removed while away.
- **Fix.** The coordinator says whether the removal came while it held that poll.
- **Test.** `test_a_removal_holds_when_it_comes_during_the_first_poll_after_an_outage`
- **Cost.** A node that freezes, and is removed within the 10 s for which its last poll is held, stays out until it is restarted.
