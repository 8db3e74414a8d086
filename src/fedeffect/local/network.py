"""Start a local network, wait until it can take a study, and stop it."""

import fcntl
import json
import math
import os
import resource
import shlex
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from fedeffect import site
from fedeffect.client import Client, Unreachable
from fedeffect.client.dictionary import idle_entries, publish
from fedeffect.client.progress import Steps
from fedeffect.data.omop.sources import is_omop
from fedeffect.data.sources.site_folder import find_sources, passed_over
from fedeffect.data.sources.source import Source, TableError
from fedeffect.dictionary.model import Dictionary
from fedeffect.dictionary.parse import dictionary_beside
from fedeffect.identity.home import Home, write_file
from fedeffect.local.head_start import HeadStart
from fedeffect.local.layout import LayoutError, lay_out
from fedeffect.local.ports import Ports
from fedeffect.local.processes import GRACE_S, Death, NodeProcess, Processes
from fedeffect.site.decisions.store import DecisionStore
from fedeffect.site.home import SiteHome
from fedeffect.study.spelling import some_of
from fedeffect.support import importing
from fedeffect.wire.decisions import UNWITNESSED

SITES_PER_CORE = 8
"""How many sites may be starting at once for each core. Like the times below, it is a judgement."""
FORMING_S = 120.0
"""How long coordinators may stay silent at the start. Sites have no limit, as a table may be large."""
_ASK_EVERY_S, _LOOK_EVERY_S = 0.2, 0.01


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
    nodes: Sequence[NodeProcess]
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
    sites: Path,
    home: Path,
    steps: Steps,
    *,
    replicas: int | None = None,
    policy: Path | None = None,
    grace_s: float = GRACE_S,
    ahead: HeadStart | None = None,
) -> Iterator[LocalNetwork]:
    """Starts a network, and yields it once it is ready for a study.

    This forks, so call it from the main thread, before any other thread starts.
    """
    sources = find_sources(sites.absolute())
    for path in passed_over(sites, sources):
        print(f"{path} holds no table, so it is no site.", file=sys.stderr)
    dictionary = dictionary_beside(sites)
    home = home.absolute()
    with ExitStack() as stack:
        stack.enter_context(_only_one_in(home))
        ports = stack.enter_context(Ports())
        nodes = lay_out(
            home, sources, ports, replicas, policy, lambda done: steps.show("Enrolling", done, len(sources))
        )
        if ahead:
            nodes = [
                _after(ahead, node) if node.role == "site" and node.name in ahead.ended else node
                for node in nodes
            ]
        processes, omop = Processes(), {name for name, source in sources.items() if _holds_omop(source)}
        ingesting = sources.keys() - omop - {*(ahead.ended if ahead else ())}
        stack.callback(processes.stop, grace_s)
        write_file(
            home / "processes.json",
            json.dumps(list(_start(nodes, processes, steps, ingesting, omop)), indent=1).encode(),
        )
        network = LocalNetwork(home, stack.enter_context(Client(home)), nodes, processes)
        wait_until_ready(home, processes, _cores(), steps)
        if dictionary is not None:
            _publish(dictionary, home / "operator")
        yield network


def _holds_omop(source: Source) -> bool:
    """If its folder is faulty, the site says so."""
    with suppress(TableError, OSError):
        return is_omop(source)
    return False


def _publish(dictionary: Dictionary, home: Path) -> None:
    with Client(home) as operator:
        publish(operator, dictionary)
        for sentence in idle_entries(operator, dictionary):
            print(sentence, file=sys.stderr)


def _after(ahead: HeadStart, node: NodeProcess) -> NodeProcess:
    def serve(home: Path) -> None:
        is_loaded = ahead.hand_over(node.name, home) and SiteHome(home).manifest_file.exists()
        site.serve(home, refresh=not is_loaded)

    return replace(node, serve=serve)


@contextmanager
def _only_one_in(home: Path) -> Iterator[None]:
    """Locks the home. The nodes inherit the lock, so it lasts until the last of them has gone."""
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


def prepare_to_fork(role: str, *, reads_tables: bool = True, has_omop: bool = False) -> None:
    """Imports one role's code, so that coordinators can start while the sites' code loads."""
    importing.load(f"fedeffect.{role}.node")
    if role == "site" and reads_tables:
        importing.load("fedeffect.site.tables.ingest")
    for name in ("loader", "survey", "compiler") if role == "site" and has_omop else ():
        importing.load(f"fedeffect.data.omop.{name}")
    # A coordinator holds a connection or two for each site, and the usual soft limit is 1,024 files.
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    with suppress(ValueError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def _cores() -> int:
    return len(os.sched_getaffinity(0))


def _start(
    nodes: Sequence[NodeProcess], processes: Processes, steps: Steps, ingesting: set[str], omop: set[str]
) -> Iterator[dict[str, object]]:
    """Forks the nodes. Where sites outnumber cores they are niced, or they would starve the coordinators."""
    crowding = 2 * len(nodes) / _cores()  # a site has two busy threads
    niceness = min(19, max(0, round(math.log(crowding, 1.25))))  # each step divides a share by 1.25
    replicas = sum(node.role == "coordinator" for node in nodes)
    for done, node in enumerate(nodes):
        steps.show("Starting nodes", done, len(nodes))
        if (is_site := node.role == "site") or replicas > 1:  # a lone coordinator loads its own, meanwhile
            prepare_to_fork(node.role, reads_tables=node.name in ingesting, has_omop=node.name in omop)
        started = replace(node, serve=partial(_serve_omop, node.serve)) if node.name in omop else node
        pid = processes.start(started, waits_its_turn=is_site, niceness=niceness if is_site else 0)
        yield {"name": node.name, "role": node.role, "pid": pid, "argv": node.argv, "data": str(node.data)}


def _serve_omop(serve: Callable[[Path], object], home: Path) -> None:
    """Otherwise each site's compiler would load the code for itself."""
    from fedeffect.site.tasks.killable import fork_ahead  # `prepare_to_fork` has loaded it

    fork_ahead()
    serve(home)


def wait_until_ready(home: Path, processes: Processes, cores: int, steps: Steps) -> None:
    """Ready means that every coordinator has joined, and every site has registered its table.

    Sites begin a few at a time, each as another comes online. All at once, they would slow the
    coordinators until calls timed out, and their retries would keep it so.
    """
    homes = {node.name: SiteHome(node.home) for node in processes.running.values() if node.role == "site"}
    staying, missing = Home(home).network().by_name.keys(), {*homes}
    logs = {node.name: node.log for node in processes.running.values() if node.role == "site"}
    admitted, heard, has_explained = 0, time.monotonic(), False
    with Client(home, patience_s=0) as impatient:
        while True:
            missing = {name for name in missing if not DecisionStore(homes[name]).is_silent()}
            done = len(homes) - len(missing)
            turns = min(len(homes), done + SITES_PER_CORE * cores)
            processes.admit(turns - admitted)
            admitted = turns
            note = f"waiting for {some_of(sorted(missing), 2) or 'the coordinators'}"
            steps.show("Reading tables", done, len(homes), note)
            if deaths := processes.reap():
                raise NodeDied(deaths)
            try:
                missing -= {each.site for each in impatient.sites() if each.state == "online"}
                if not missing and staying <= {*impatient.health().reachable}:
                    processes.admit(len(homes) - admitted)
                    return
                heard = time.monotonic()
            except Unreachable as error:
                if UNWITNESSED in str(error):
                    heard = time.monotonic()
                    if not has_explained:
                        print(_after_restore(home), file=sys.stderr, flush=True)
                    has_explained = True
                if time.monotonic() > heard + FORMING_S:
                    raise
            time.sleep(len(homes) / 4000)
            _await_news([logs[name] for name in missing])


def _after_restore(home: Path) -> str:
    confirm = [
        "fedeffect",
        "network",
        "confirm",
        "--authority",
        home / "authority",
        "--home",
        home / "operator",
    ]
    return (
        "The restore may have lost revocations and hospitals' decisions. In another terminal, run:\n"
        f"  {shlex.join(map(str, confirm))}\n"
        f"Then run `fedeffect site rejoin --home DIR` for each site in {home / 'nodes'} that takes part."
    )


def _await_news(logs: Sequence[Path]) -> None:
    """Waits before the next poll, which takes CPU from the sites. A site's fresh log line ends the wait."""
    due_at = time.monotonic() + _ASK_EVERY_S * bool(logs)
    time.sleep(_LOOK_EVERY_S)
    while time.monotonic() < due_at and not any(map(_is_fresh, logs)):
        time.sleep(_LOOK_EVERY_S)


def _is_fresh(log: Path) -> bool:
    return log.exists() and (found := log.stat()).st_size > 0 and found.st_mtime > time.time() - _ASK_EVERY_S
