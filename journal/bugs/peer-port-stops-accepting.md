# A moment's shortage of memory at one coordinator could later stop all three

Found by a model tester of the core under faults. Script: `shortage_stops_whole_network`.

- **How it showed.** c3 had no memory for under a second as a peer dialled it. Its ledger port never accepted again, with 31 connections queued. Once one other coordinator had restarted, all three answered 503 until c3 was restarted by hand. About 1 shortage in 8 did it.
- **Cause.** The ledger's port used the event loop's own listener, which does not survive an error before it accepts. The members' port already had its own.
- **Fix.** Both use `wire/acceptor.py`, whose loop begins again after a shortage.
- **Test.** `test_the_port_still_accepts_after_memory_was_short_as_a_peer_called`.
- **Cost.** None.
