# A new command beside an old node condemned a sound database

**Found by** a tester: `upgrade_command_loses_rejection`. It was set aside with its rejections, and a rejected study was answered.

**The cause.** The [checksums](site-database-damage-is-read.md) were begun by whichever program first opened the file, and a node of 0.5.0 did not keep them.

**The fix.** Only the holder of the node's lock begins them.

**Tests:** `test_commands_leave_files_that_a_running_node_of_the_last_release_can_go_on_with`.
