# A renamed partition was never seen

Found by a model tester of the connectors. Script: `folder_partition_renamed`.

- **How it showed.** +0.099 for -0.1, after the arms' folders were renamed.
- **Cause.** The signature held each file's name, and not its path.
- **Fix.** As in [folder-changes-unseen](folder-changes-unseen.md).
- **Test.** `tests/data/sources/test_folders.py`
- **Cost.** None.
