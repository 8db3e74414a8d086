# A lone coordinator that grows with etcd's port closed takes no write

Found by a model tester of the core. Script: `grow_with_closed_etcd_port`.

- **How it showed.** With port 7445 closed on all three machines, a working network took no write, and `network shrink`, being a write, could not call the growth off. 2 of 2. Closed on the newcomers alone, it works.
- **Cause.** A newcomer gets its vote once it has caught up, over the ledger's port. Nothing tries etcd's port between the machines first.
- **Fix.** A learner gets no vote until it has connected to the etcd of a majority of the voters. A lone voter runs none, so it starts one for the trial. The learner's log names the closed port, and it tries again every 2 s.
  The rule only delays a change of voters, so the argument for safety is the same.
- **Not chosen.** A plain listener on that port, which would not show that etcd itself can be reached there. Undoing a growth that fails, which stops writes meanwhile.
- **Test.** `tests/end_to_end/test_open_growth.py`. Writes go on with the port closed, and the newcomer votes once it is open.
- **Cost.** A port that is closed on the voters alone now holds up a growth too.
