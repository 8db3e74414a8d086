# A typo that was mended by a rollback stopped the hospital

**Found by** a tester: `typo_rolled_back_stops_hospital`, a regression. The site stayed stuck. The only remedy, `site policy --accept`, also lifted a bar that no command would show, and 21 summaries left.

**The cause.** A machine knew its own mistake only from its book, which went back with the file. And one command ended both mistakes and restrictions.

**The fix.** A mistake names its machine's place, and a node that starts there takes it for its own. For a machine that is gone or renamed, `--resume` ends mistakes and nothing else. `--accept` is refused until then.
A clone with the same host name and path ends the other's mistake as it starts, and the other enters it again if it is running.

**Tests:** `test_a_machine_resumes_once_its_mistyped_policy_is_rolled_back_with_its_book`, `test_a_mistyped_policy_stops_every_machine_until_it_is_mended_or_a_person_resumes`.
