# A hospital's own `data/check-20240131` was deleted

Found by a model tester of the fixes to sites, as a lead.

- **How it showed.** A running site removed that folder, with all that it held, within three seconds.
- **Cause.** [The first fix](own-files-named-check.md) knew a killed `site check`'s folder by its name alone: `check-` and eight letters or digits. A date has eight.
- **Fix.** The folder must also hold nothing but what a snapshot's build makes: names that are hashes, or `tmp` and eight characters. 0.3.0's leftovers have those too. An empty folder of such a name is still removed.
- **Test.** `test_a_dated_folder_of_the_hospitals_stays_and_a_finished_checks_copy_goes`. `test_once_withdraw_returns_the_node_may_be_killed` now plants its leftover where a real check leaves one.
- **Cost.** None.
