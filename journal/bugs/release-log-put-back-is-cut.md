# A release log that was copied into place was cut in mid-line

**Found by** a tester: `release_log_put_back_is_cut`. `site log` failed from then on.

**The cause.** Any longer file was taken for a failed append.

**The fix.** The log remembers whether an append failed. Otherwise the node starts afresh on the file.

**Tests:** `test_a_longer_log_that_is_copied_over_the_open_one_is_left_whole`.
