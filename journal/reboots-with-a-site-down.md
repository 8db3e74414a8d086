# Most sites vouch for a reboot, if they ran throughout

When may coordinators that started from their disks alone accept work, if no site [kept watch](witnessed-restores.md#silence-is-no-evidence)?

## No proof exists

Take two histories. In the first, the coordinators lose power at noon and return at one. In the second, their disks are copied at noon, and some members are cut off. The coordinators serve the others, and at one start
from the copies, while those others are down. The disks, and all that the callers have heard, are the same in both. The first must serve and the second must not, so every rule fails one of them.

What is left of three known bugs is this pair:

| Id | The second history | What would remove it |
|---|---|---|
| L7 | As above | No write is acknowledged until most hospitals have it. The network would then stop whenever half of them are down |
| L3 | The later write was the network's growth, and the copy is of a lone coordinator | The same, for a growth |
| L1 | The later write was a decision, its machine went back too, and all this took the network's last 5 s | A person at every hospital confirms after every restore. The cases `queue_and_restore` and `restore_leaves_old_registration` forbid that |

## The rule

A rule can only make the second history need more accidents at once.

| Evidence | The second history needs | The first waits for an operator if |
|---|---|---|
| None, as for several coordinators in 0.5.0 | Nothing | Never |
| Half of the sites have called | That half was stopped meanwhile, which a tester showed | Half are down |
| Every site has called | No site heard of any later write | Any is down, as one usually is in a large network |
| **That, or more than half ran throughout** | Most hospitals were running but cut off or frozen from before the first lost write. And each member that heard of it stays silent for 10 s more | A site is down, and half are down or restarted too |

A running site hears of each write within a poll, and its mark then stops an old ledger. The last rule was chosen by reasoning. It is weaker than the one above it, but there the wait ended with an operator's `status`, and an operator seldom has a later mark than most sites.
A network of two sites with one down still waits.

## Health stays 200 meanwhile

After a restore, reads get 503 until the revocations are known to be whole, while `/v1/health` answers 200. That is kept, and its `warnings` now say so. The doubt is the same on every coordinator, and it ends only through calls from sites or an operator.
A load balancer that dropped every coordinator would block those calls, and a probe that restarted them would end the sites' watch.
