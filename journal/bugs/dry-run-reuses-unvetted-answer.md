# A kept answer skipped the site's vetting

**Found by** a model tester of a hospital's node, in `dry_run_reuses_unvetted_answer` and `earlier_study_changes_estimate`.

**How it showed.** After a dry run at one site alone, that site, in pounds, was counted with 4,978 rows for a true 855. A study
gave -0.1022 after a similar one, and -0.1040 in a fresh network.

**Cause.** The key of a kept answer leaves out conventions and subgroups, on the ground that Score checks them again. A dry run
has no Score, and for a plan it comes too late.

**Fix.** A site applies its table's checks and vets the whole request before it looks for a kept answer. The answer itself is then
computed from the request's core, so nothing else can reach it.

**Test.** `tests/site/test_rounds.py::test_a_kept_answer_is_not_sent_to_a_study_that_the_site_must_refuse`.

**Cost.** One vetting for each new study, even if all its early answers are kept.
