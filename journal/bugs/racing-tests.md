# Three tests raced, and two checks were too lax

**A web proxy that restarts.** The test was wrong. Analysts use the proxy and give up after 10 s, but the checker's own readers go round it. So an outage of over 10 s, as on a busy machine, was blamed on the client.
The outage is now recorded as a fault, and always lasts 11 s. A client may give up only during it, or in the 2 s after. `test_a_client_may_give_up_only_while_its_web_proxy_is_down` shows that any other time is still blamed.

**A web proxy that hangs.** The test was wrong: it needed two attempts within half a second. It now waits for the second.

**A narrow link.** In one run of 13, a round closed after 0.24 s without a live site. The test is right, and is unchanged.
When most of a coordinator's sites are away, they are excused for the three beats that it takes to move. But that was timed from the middle site's answer. A site whose poll was answered up to 3.3 s later had not yet moved when the excuse ended.
Its whole silence then counted at once, so it was offline from the first moment of the next round. Each site now has three beats from its own answer.
`test_a_site_that_is_answered_late_in_a_stall_has_as_long_to_move_as_the_first` failed before. I found this by reading, and did not have the failed run's logs, so it may not be that run's cause.

**Later versions.** An outside checker's rule S48 forbade any version to change round, which a new plan must. Ours allowed that whenever a late site had joined.
`late_sites_only_add` now also needs a coordinator to have logged `plan discarded` for the study. So without a misfit it is as strict as S48, and with one it needs every earlier site, in every round of the new plan.

**Probes.** The simulator's `Draws` left probes out of its check on batches, since they have no place in the ledger. It now checks that a probe is of one site, opens no count, and shows only noise. Two mutants show that it can fail.
