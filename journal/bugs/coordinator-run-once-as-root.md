# A coordinator that was once run as root does not start as its own user

Found by a model tester of the last fixes to the operator's tools. Script: `node_run_once_as_root`.

- **How it showed.** It stopped with `data/scratch: File exists`, which names no cause.
- **Cause,** by reading. Root's commands give a home back to its user, but a node that root runs does not.
- **Fix.** A node's command gives the home back when it ends, as the others do, with every folder that a node makes in `data`. After a root node that was killed, any command of root's with that `--home` does so.
- **Test.** `test_a_node_that_root_ran_leaves_the_home_to_its_user`.
