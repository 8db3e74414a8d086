"""A hospital's node: it keeps the table, computes summaries, and lets out only what its policy allows.

A task's path is `node` (the network), `tasks.scheduler`, `tasks.responder` (the rows), and then
`release.gate` (the only way out).
"""

from pathlib import Path


def serve(home: Path, refresh: bool = False) -> None:
    """Run a site until SIGTERM or SIGINT. A fault in its home or table raises a ValueError at once.

    With `refresh`, it first loads its source.
    """
    from fedeffect.site import node, without_pandas  # reading a policy or a log should not load the estimator

    without_pandas.keep_out()
    node.serve(home, refresh)
