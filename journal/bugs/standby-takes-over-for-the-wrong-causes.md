# A standby answered around a mistyped policy, and never relieved an outdated machine

**Found by** a tester: `policy_typo_hands_over_to_standby` and `old_standby_keeps_the_lease`.

**The cause.** A standby took over for any trouble, and for nothing else. But a policy with a mistake may be a restriction, and a machine of an older release reports no trouble.

**The fix.** It takes over from an outdated machine, and not from one whose policy has a mistake. It still does if that machine is stopped (`policy_typo_and_restart_hands_over`, an expected failure). To silence the site for any machine's mistake would go against `test_an_unable_standby_hides_no_sound_machine_until_that_is_offline`, and was not built.

**Tests:** two rows of `test_a_standby_takes_over_only_from_a_machine_that_cannot_work`.
