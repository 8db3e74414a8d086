# A policy that a site of 0.4.0 tightened was accepted and dropped

**Found by** the list of known bugs: `policy_tightened_before_site_upgrades`. An upgraded standby then read the barred column.

**The cause.** Registrations and enquiries had lost the field, and unknown fields are ignored.

**The fix.** Both enter it in the log before they answer. Its name holds a hash, so no machine ends it unseen. The cost: a hospital that edits its policy twice before it upgrades is then held to both, and must relax it again.

**Tests:** `test_a_policy_that_is_tightened_on_a_machine_with_no_log_binds_an_upgraded_standby`.
