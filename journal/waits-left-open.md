# Waits and refusals that were left open

What was learnt of the known bugs below, none of which is fixed?

| Id | What was done | What stands in the way |
|---|---|---|
| H12 | Allocations were traced in the simulator, over 30 open studies of 20 sites on three coordinators. They grew by 1.5 MB for each ten, the simulated disks included. A quarter was the cache of participant lists, which is bounded | It showed no leak, but is far too small to rule one out. The run of 1,000 sites was not repeated, so nor was the crowd's restored rule of 80% tried |
| H19 | `open_answers_jam_restart` was run again once, and passed | It did not reproduce |
| H7 | Its test passed three runs of three under the leaderless arbiter | Three are too few for a limit of 0.5 s, so it keeps its mark |
| H8 | Read only | A paused task keeps its memory, so giving way means abandoning its work, and it might never finish |
| H4 | A test shows it | The bound must hold for a site that says nothing, and a site may not list its rare concepts |
| H17 | A test shows it | Only a hospital can accept other coordinators, and a study with no rule asks for every site |
| R5 | Read only | The threshold's noise is what hides the eleventh patient |
| R11 | Read only | Neither a list nor a certificate of 0.3.0 says which came first. To admit the one would admit a removed coordinator too |
