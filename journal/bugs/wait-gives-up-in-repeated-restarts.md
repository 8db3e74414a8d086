# `client.wait` gives up in rolling restarts that follow each other: still open

Found by a model tester of the core, in the last check of the promises. Script: `wait_gives_up_in_repeated_restarts`, which **still fails**.

- **How it showed.** With three rounds of restarts back to back, 9 and 8 of 9 waits raised `Unreachable`, though two of three served throughout. One round passes.
- **Cause,** by reading. [A call no longer waits](wait-gives-up-in-a-rolling-restart.md) for a coordinator that has failed it slowly twice, and `wait` tries again only after its first answer.
- **Not tried,** for want of time, and there is no test. The tester suggests a first call that does not wait.
