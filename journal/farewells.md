# A farewell at an orderly stop

## The problem

With one of three coordinators dead, restarting a second stopped the network (H13). A restarted disk may be old, and the one that stayed
up may have been cut off while the other two took writes.

## The design

A replica that is stopping refuses all further writes. It then gives a hash of its store to its *keepers*, who with it are a bare
majority. They hold it in memory, and take it only while they are in the epoch that it left. Its next run is trusted if it found the store
with that hash, and all the keepers say so.

The danger is a snapshot of that very stop, put back after the replica has run on. But a later run can promise nothing until a majority has sealed an
epoch with it. Any majority without the replica includes a keeper, and one with it needs the keepers' word, or everybody. So a keeper sees the first later run's
ticket, and forgets the farewell on seeing a second, or a change of voters. A keeper that restarts forgets it too.

## Options

| Option | Why not |
|---|---|
| A flag on the disk that says "stopped in order" | A snapshot has it too |
| Tell everyone, and let any one vouch | b restarts on c's word while a is cut off. They take writes, c dies, and b's snapshot returns. a still vouches |
| Choose keepers from the last heartbeats | Built. Both tests of repeated restarts failed, with a stop just after an epoch began. They are now asked afresh |

## After a crash no evidence can exist

Take two histories. In one, c dies, and b crashes and returns. In the other, c is only cut off from a, and then b is too. Those two take a write,
c dies, and b returns with its disk of a moment before. a has heard the same in both, and b's disk is the same. Serving in the first loses
an acknowledged write in the second, with only one old disk. So the network waits.

## What it costs

A stop takes two more round trips, and at most 1 s. If a keeper dies before the replica returns, the network waits as it did before. The scenario
`farewells` checks the rule, and catches the mutant that never forgets. The Promela model does not have it.
