# A trial network's data folder took over a network of three

**Found by** a model tester of the operator's tools, with `foreign_lone_folder_takes_over`. c1 served the trial's estimates, and c2 and c3 told the operator to move their own folders away.

The cause, the fix and the cost are those of [old-data-folder-erases-all](old-data-folder-erases-all.md): the trial's store had one voter.

**Test:** `test_another_networks_folder_of_one_voter_stops_nobody` forces the race in both orders.
