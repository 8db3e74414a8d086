# A restored network kept a site's old registration

**Found by** a model tester of the operator's tools, in `restore_leaves_old_registration`, `restore_turns_off_coding_checks` and
`restore_forgets_withdrawal`.

**How it showed.** After a restore a site stayed at 990 rows of 5,702, and a study published on half of the patients under a rule
of 80%. From a backup of 0.2.0 there were no standing profiles, so a site in Fahrenheit gave -0.054 for -0.10. A withdrawn site was
waited for again.

**Cause.** A running site told the network each thing once.

**Fix.** The answer to each poll has the number and hash of the site's latest record, and a site registers again if that is not the
one that it was given. Two copies of one site would then replace each other's record for ever, so a later record is replaced only
once. A withdrawn site repeats its withdrawal every 5 s.

**Test.** The last two in `tests/site/test_rounds.py`.

**Left.** A withdrawn site whose node is stopped tells nobody, so [coordinators now remember](stopped-site-returns-with-a-restore.md).
