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

## Two faults that a changed seed showed

Other changes moved the simulator's draws, and two sound tests then failed. Both were faults of the system.

- **Sites that had left hid a narrow link.** The gauge counts a site's last gap for 20 s. Ten that had left while the link was sound outvoted the ten that stayed, so it read 0 for a delay of 2 s. It now also takes the median of those that stay. `test_sites_that_left_while_the_link_was_sound_do_not_hide_that_it_has_narrowed`.
- **A series could be queued out of order.** Its members were checked together, and each took its place when its own check ended. Each now waits for the one before. `test_a_series_is_queued_in_order_and_in_a_few_syncs_of_slow_disks`.
