# A change behind a linked partition was never seen

Found by a model tester of the connectors. Script: `folder_changes_unseen`.

- **How it showed.** -0.099 after a correction that made it +0.05.
- **Cause.** Arrow listed the files to read and followed links. The signature had its own list, which did not.
- **Fix.** `sources/folders.py` makes one list, which is signed with its paths and then read. A broken link, a loop or a
  part that is reached twice is refused.
- **Test.** `tests/data/sources/test_folders.py`
- **Cost.** None.
