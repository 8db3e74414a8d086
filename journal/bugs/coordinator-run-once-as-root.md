# A coordinator that was once run as root does not start as its own user: still open

Found by a model tester of the last fixes to the operator's tools. Script: `node_run_once_as_root`, which **still fails**.

- **How it showed.** It stopped with `data/scratch: File exists`, which names no cause.
- **Cause,** by reading. Root's commands give a home back to its user, but a node that root runs does not.
- **Not tried,** for want of time, and there is no test.
