# A site from before 0.5.0 drew its noise and masks from its table alone

**Found by** the known issues and a review of sealing: K3, K4 and K19. Whoever had the table could work out the noise. A repeated study also had the same seeds under any list
of coordinators, so two of five could collect them all across a change, and the site's refusal of changed seats could be got round.

**Cause.** `release.site_secret` was off unless the policy said otherwise, so that a deployed network matched `run`, and so that a standby needed no copy of `keys/pin-secret`.

**Fix.** `SiteHome.limits` keys a deployed site's noise and masks with its secret and the seating, whatever the policy says. Only `local_network` sites go without. The refusal of changed seats is deleted.

A standby that was never given the secret must still follow. We weighed three ways, and built the last:

| Way | Verdict |
|---|---|
| Key the pins too, and tell hospitals to copy the file | Until they do, a takeover declines every study under way |
| Hand the secret over in the log of decisions, encrypted to each machine's certificate | The authority could enrol a machine, and so read policies that it cannot read today. It also fails if the first machine is dead before the standby calls |
| Key the noise, and leave the pin as the policy says | Either machine recognises a study's table, and answers with its own noise |

**What is left.** Without `site_secret`, a coordinator can still test a guess at the whole table on a pin. `test_a_coordinator_cannot_test_a_guess_at_the_whole_table` is its expected failure.

**Cost.** No deployed network matches `run` any more. The outside cases `site_snapshot_damaged`, `site_work_damaged`, `earlier_study_changes_estimate` and `kept_predictions_of_other_models`
compare just those two digests, so they reject this fix.

**Tests.** `tests/site/test_own_secret.py`, where `test_someone_who_has_the_table_cannot_work_out_the_noise` now runs two real sites and passes.
`test_each_seating_gets_other_seeds_whatever_the_policy_says` checks the property that three older tests guarded by way of seats, and replaces them:
`test_a_former_coordinator_may_return_only_to_its_own_seat`, one case of `test_a_hospital_does_not_accept_an_unsafe_list_by_mistake`, and the expected failure
`test_no_two_of_five_complete_their_seeds_when_the_coordinators_change`.

Two tests required the same bytes from machines with different secrets, which is the fault itself. Their machines now share one: `test_a_near_repeat_computes_only_its_scores_and_sends_the_same_bytes`
and `test_a_machine_with_other_keys_and_the_same_table_carries_on`. `test_a_standby_carries_a_study_on_with_or_without_the_secret` keeps the case of a machine with its own.

The checker of promises recomputes each summary from a clean table, and `test_any_majority_opens_the_same_study_even_after_losing_its_keys` compares a deployed site's digest with that of `run`.
Both still compare every byte, and are now given the sites' secrets. We missed them at first, and they failed for a while.
A tester ran copies of the four outside cases against a second deployed network with the same secrets. All passed, with their controls.
