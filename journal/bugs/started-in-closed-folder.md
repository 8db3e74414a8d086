# No export worked if a coordinator could not enter its working folder

Found by a model reviewer of outside assumptions. Script: `started_in_closed_folder`.

**How it showed.** After `sudo -u fedeffect` from a private home, `export` said "a worker process died", and health was 200.

**Cause.** Each spawned worker first enters its parent's working folder.

**Fix.** A coordinator makes its home and its `PATH` absolute, and moves to `/`. Its home would not do, since that may be moved too.
A site's child process has the same weakness, but there the node does the task itself, so it costs only time.

**Test.** `test_workers_start_though_the_folder_that_the_node_was_started_in_has_gone`. **Cost.** None.
