"""A coordinator: it serves sites and readers, and drives its share of the studies. It never sees a row.

To follow a study: `services.studies` queues it, `scheduling.scheduler` decides when it moves,
`scheduling.stages` writes each move, and `services.sites` hands out its rounds and takes the answers.

Each worker process imports this package afresh while a study waits, so it must not load the server.
"""

import os
from pathlib import Path

from fedeffect.support import importing


def found(home: Path) -> None:
    """Mark a home as a founding member of a new network: once, and never for a replacement machine."""
    from fedeffect.coordinator.cluster import home_record
    from fedeffect.coordinator.cluster.kept_decisions import HomeDecisions
    from fedeffect.identity.home import Home

    home_record.found(Home(home))
    if not home_record.has_served(Home(home)):
        HomeDecisions(Home(home)).forget()


def serve(home: Path) -> None:
    """Run until SIGTERM or SIGINT. Raises `HomeError` or `LedgerError` if it cannot start."""
    # Each new worker enters the working folder, and the one that we were started in may be closed or deleted.
    home = home.absolute()
    os.environ["PATH"] = os.pathsep.join(str(Path(each).absolute()) for each in os.get_exec_path())
    os.chdir("/")
    importing.load("fedeffect.coordinator.compute.pool").fork_first_worker()
    importing.load("fedeffect.coordinator.node").serve(home)
