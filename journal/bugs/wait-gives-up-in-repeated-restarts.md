# `client.wait` gives up in rolling restarts that follow each other

Found by a model tester of the core, in the last check of the promises. Script: `wait_gives_up_in_repeated_restarts`.

- **How it showed.** With three rounds of restarts back to back, 9 and 8 of 9 waits raised `Unreachable`, though two of three served throughout. One round passes.
- **Cause,** by reading. [A call no longer waits](wait-gives-up-in-a-rolling-restart.md) for a coordinator that has failed it slowly twice, and `wait` tries again only after its first answer.
- **Fix.** The first call is not held, and nor is the one after a failure. Only such a call's failure can end a wait, since restarts may cut every held one. It costs one round trip.
- **Test.** `tests/client/test_waiting.py`, with a stand-in for the network. The tester's script was not run again.
