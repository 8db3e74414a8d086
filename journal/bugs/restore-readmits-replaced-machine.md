# A restore on new homes let a replaced machine back in

**Found by** a tester: `restore_readmits_replaced_machine`. The lost machine copied the ledger and served. 0.5.0 has it too.

**The cause.** Only the list of coordinators shut it out, and the authority never heard of that.

**The fix.** `network replace` notes the cut-off in the authority. It travels as revocations do: in each coordinator's grant, and with `network confirm`. `restore` adds it to the home's list, so it holds from the first start.
Putting it in the authority's own list was rejected: the successor would then shut out its predecessor before sites had its envelope key.

**What remains.** The authority knows nothing of a replacement that an earlier release granted.

**Test:** `test_a_restore_on_a_new_home_keeps_a_replaced_machine_out`.
