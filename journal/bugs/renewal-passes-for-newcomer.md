# A removed coordinator's renewal passed for a newcomer's

Left open by [renewal-readmits-removed-coordinator](renewal-readmits-removed-coordinator.md), from a reviewer's reading.

- **How it showed.** An old copy of the authority renewed or moved the removed machine. A list that used its name again, or one of 0.3.0, admitted it.
- **Cause.** Such lists go by when a certificate was signed, and both renewing and moving dated it afresh.
- **Fix.** A coordinator's request states when it enrolled. Its certificate keeps that time unless the generation rises, and the lists go by it.
- **Test.** `test_an_old_copy_of_the_authority_cannot_renew_or_move_a_removed_machine`. It replaces an expected failure whose made-up certificate was also a sound newcomer's.
- **Cost.** To add a removed machine again in its old home, an old copy of the authority must first be given the list, as the error says.
- **What no fix can tell.** A request from a new folder, or one that 0.3.0 makes or signs, is an enrolment like any other.
