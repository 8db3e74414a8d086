# "At least 0%" were followed to the horizon

One of the untrue sentences.

- **Found by.** The list of known bugs.
- **How it showed.** It meant that none were.
- **Cause.** One wording served every share.
- **Fix.** A share that rounds to zero reads "next to none".
- **Test.** `tests/console/test_true_sentences.py`: `test_nobody_followed_to_the_horizon_is_not_called_at_least_none`.
