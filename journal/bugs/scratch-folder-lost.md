# Every export got 500 once `data/scratch/` was deleted

Found by a model tester of the core. Script: `scratch_folder_lost`.

**How it showed.** 16 exports of 16 failed, though the manual calls the folder safe to lose. **Cause.** It was made only at the start.

**Fix.** It is made on use, as `data/answers/` now is. Any other fault of the machine in a call gives 503, so the caller tries another coordinator.

**Test.** `tests/end_to_end/test_odd_input.py`. **Cost.** None.
