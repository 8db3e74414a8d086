# A site could ignore SIGTERM that came just as it was told to tidy

Found by a model, by reading, while looking for the cause of one test run that never ended. It was not that cause, and was not seen on a real node.

- **Cause.** In Python 3.11 `asyncio.wait_for` returns normally if it is cancelled once its inner task is done. The tidying loop then went on, and the node's task group waited for it for ever. A withdrawal sets that event twice a second.
- **Fix.** `asyncio.timeout`. The source has no other use of `asyncio.wait_for`.
- **Test.** `test_a_signal_to_stop_is_not_lost_just_as_the_node_is_told_to_tidy`.
- **Cost.** None.
