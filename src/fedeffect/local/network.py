"""Start a local network, wait until it can take a study, and stop it."""

import fcntl
import importlib
import json
import resource
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import pyarrow

from fedeffect.client import Client, Unreachable
from fedeffect.client.progress import Steps
from fedeffect.console.wording import some_of
from fedeffect.local.layout import LayoutError, lay_out
from fedeffect.local.ports import Ports
from fedeffect.local.processes import Death, Node, Processes
from fedeffect.site.tables.source import find_sources
from fedeffect.wire.home import write_file

FORMING_S = 120.0
"""How long coordinators may stay silent at the start. Sites have no limit, as a table may be large."""


class NodeDied(Exception):
    """A node that the work needs has stopped, and nobody will restart it."""

    def __init__(self, deaths: Sequence[Death]) -> None:
        lines = [f"The {death}" for death in deaths[:10]]
        super().__init__("\n".join(lines + [f"So did {len(deaths) - 10:,} more."] * (len(deaths) > 10)))
        self.bad_input = all(death.bad_input for death in deaths)


@dataclass(frozen=True)
class LocalNetwork:
    home: Path
    client: Client
    nodes: Sequence[Node]
    processes: Processes

    @property
    def replicas(self) -> int:
        return sum(node.role == "coordinator" for node in self.nodes)

    def require_quorum_and_sites(self) -> None:
        """Raise `NodeDied` if a site has stopped, or so many coordinators that no majority is left."""
        deaths = self.processes.reap()
        left = sum(node.role == "coordinator" for node in self.processes.running.values())
        if deaths and (2 * left <= self.replicas or any(death.node.role == "site" for death in deaths)):
            raise NodeDied(deaths)


@contextmanager
def local_network(
    sites: Path, home: Path, steps: Steps, *, replicas: int | None = None, policy: Path | None = None
) -> Iterator[LocalNetwork]:
    """A network that is ready for a study. This forks, so call it from the main thread, before any other."""
    sources = find_sources(sites.absolute())
    home = home.absolute()
    with ExitStack() as stack:
        stack.enter_context(_only_one_in(home))
        ports = stack.enter_context(Ports())
        nodes = lay_out(
            home, sources, ports, replicas, policy, lambda done: steps.show("Enrolling", done, len(sources))
        )
        _prepare_to_fork()
        processes = Processes()
        stack.callback(processes.stop)
        listed = []
        for done, node in enumerate(nodes):
            steps.show("Starting nodes", done, len(nodes))
            entry = {"name": node.name, "role": node.role, "pid": processes.start(node), "argv": node.argv}
            listed.append(entry | {"data": str(node.data)})
        write_file(home / "processes.json", json.dumps(listed, indent=1).encode())
        network = LocalNetwork(home, stack.enter_context(Client(home)), nodes, processes)
        _wait_until_ready(network, steps)
        yield network


@contextmanager
def _only_one_in(home: Path) -> Iterator[None]:
    """The nodes inherit the lock, so it lasts until the last of them has gone."""
    home.mkdir(parents=True, exist_ok=True)
    with (home / ".up.lock").open("w") as lock:
        for _ in range(100):  # nodes take a moment to follow an `up` that was killed
            with suppress(BlockingIOError):
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            time.sleep(0.05)
        else:
            raise LayoutError(f"A network is already running in {home}. Stop it, or choose another home.")
        yield


def _prepare_to_fork() -> None:
    importlib.import_module("fedeffect.site.node")
    pyarrow.array([0])  # Arrow's first array imports pandas, where that is installed
    # A coordinator holds a connection or two for each site, and the usual soft limit is 1,024 files.
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    with suppress(ValueError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def _wait_until_ready(network: LocalNetwork, steps: Steps) -> None:
    """Ready means that every coordinator has joined, and every site has registered its table."""
    sites = {node.name for node in network.nodes if node.role == "site"}
    missing = sorted(sites)
    heard = time.monotonic()
    with Client(network.home, patience_s=0) as impatient:
        while True:
            note = f"waiting for {some_of(missing, 2) or 'the coordinators'}"
            steps.show("Reading tables", len(sites) - len(missing), len(sites), note)
            if deaths := network.processes.reap():
                raise NodeDied(deaths)
            try:
                missing = sorted(sites - {site.site for site in impatient.sites() if site.state != "offline"})
                if not missing and len(impatient.health().reachable) == network.replicas:
                    return
                heard = time.monotonic()
            except Unreachable:
                if time.monotonic() > heard + FORMING_S:
                    raise
            time.sleep(0.03 + len(sites) / 2000)
