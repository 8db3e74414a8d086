# The check of release 0.7.0's promises

Someone who wrote none of the product recorded clients while nodes failed, and checked the record against [each promise](../docs/promises.md). The runs on the release's own commit are still to come.

## Envelopes that outlived their study

The manual says that coordinators delete a Score round's envelopes when the study closes. In one run a coordinator still had them two minutes later. It had been paused while it took an answer.
When it woke it pruned the closed round, and only then appended the answer to that round's file. Pruning looks only at rounds in memory, so the file would have stayed until a restart.
The answer is now put back in memory just before it is appended, and the next pruning deletes both.
