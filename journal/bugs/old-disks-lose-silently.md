# With most disks old, estimates vanished and revocations lapsed without a word

**Found by** the project's own promise check, and recorded as a limit in 0.3.0: rolling back all three disks gave 148 reports of loss in 46 s, with good health.

**The cause.** Old disks that agree are a sound ledger. Only the members know that it had got further.

**The fix** (`cluster/marks.py`). Each answer has a mark, which names the latest record and the hash of its value. Members keep the last one and send it back. If a majority read lacks that record, the coordinator writes a record that stops all of them.

| Choice | Why |
|---|---|
| A record, and not a count of records | New writes would soon carry a count past the old mark |
| Encrypted, with a key in the ledger | A member can invent no mark, and learns no other member's name from one |
| A new key after each restore | Going back on purpose needs no new step, and is also how a loss is accepted |
| A mark from fewer voters than today's majority only logs | One old home that served alone would otherwise stop the sound network, through its callers |
| The table is searched before the alarm | One damaged index would otherwise stop it too |

**The cost.** A header of about 120 bytes each way, and a majority read when a mark is ahead of the coordinator. A member's home gains the file `mark`. Putting a snapshot back on every machine now stops the network until a backup is restored.

**What remains.** The records are still lost, as no copy has them. The loss stays silent until a member with a later mark calls. Disks from before the key was made have [their own entry](disks-from-before-a-restore.md).

**Tests:** `test_a_network_that_has_gone_back_stops_until_it_is_restored`, and `test_a_lone_coordinator_learns_from_an_analysts_home_that_it_has_gone_back`.
