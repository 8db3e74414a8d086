# A lone coordinator that grows with etcd's port closed takes no write: still open

Found by a model tester of the core. Script: `grow_with_closed_etcd_port`.

- **How it showed.** With port 7445 closed on all three machines, a working network took no write, and `network shrink`, being a write, could not call the growth off. 2 of 2. Closed on the newcomers alone, it works.
- **Cause.** A newcomer gets its vote once it has caught up, over the ledger's port. Nothing tries etcd's port between the machines first.
- **Not tried.** A fix needs a listener on that port before etcd runs, and a new condition in the rules for changing voters. There was no time left to test such a change under faults.
- **The way out.** With the port opened, the next study was published in 0.9 s, with no restart.
- **Test.** `tests/end_to_end/test_open_growth.py`, expected to fail. It passes with the port open.
- **Cost.** None.
