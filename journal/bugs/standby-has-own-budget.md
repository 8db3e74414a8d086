# A running standby had a budget of its own

Found by a model tester of the operator's tools. Script: `running_standby_has_own_budget`.

- **How it showed.** It answered what the main machine held: 9 studies of one patient with no approval, against 5.
- **Cause.** A node asked what the other had answered only after a start or a break in contact.
- **Fix.** Each poll names the last study to end. A node asks about any that ended without its own estimate, and catches up if the network has one that it was not charged for. The script now gets 5.
- **Test.** `test_a_study_is_charged_if_another_copy_of_the_site_gave_its_estimate`
- **Cost.** Up to one call, and one line of the log, for each study that a site takes no part in.
- **What remains.** Studies that the two machines answer at the same time count at the other only once they end: `test_a_standbys_estimate_is_charged_while_its_study_is_still_pending`, expected to fail. Asking before each estimate would add a call to every study, and still miss two that are computed at once.
