# A standby answered around a mistyped policy, and never relieved an outdated machine

**Found by** a tester: `policy_typo_hands_over_to_standby` and `old_standby_keeps_the_lease`.

**The cause.** A standby took over for any trouble, and for nothing else. But a policy with a mistake may be a restriction, and a machine of an older release reports no trouble.

**The fix.** It takes over from an outdated machine, and not from one whose policy has a mistake. It still did if that machine was stopped, until [a mistake became an entry of the log](policy-typo-and-restart-hands-over.md).

**Tests:** two rows of `test_a_standby_takes_over_only_from_a_machine_that_cannot_work`.
