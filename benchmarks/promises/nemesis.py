"""Runs a network on one machine, and strikes it within what docs/replication.md says is tolerated."""

import asyncio
import random
import signal
import sys
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import aiohttp
import msgspec
from msgspec.structs import replace

from benchmarks.promises import faults, nodes, resizing, run, wrong_disks
from benchmarks.promises import fleet as fleets
from benchmarks.promises.faults import Strike
from benchmarks.promises.fleet import Fleet
from benchmarks.promises.nodes import Host, Node
from benchmarks.promises.record import EPISODES, LOGS, SEATING_S, Episode
from benchmarks.promises.workload import Workload
from fedeffect.identity.addresses import Replica
from fedeffect.identity.pki import MEMBER_DAYS
from fedeffect.local.ports import LOOPBACK, Ports
from fedeffect.site import operator
from fedeffect.site.access.policy import Approval, open_policy, write_policy
from fedeffect.site.home import SiteHome
from fedeffect.wire import routes

FOREVER_S = 1e9
GUESTS = 2
TIGHT_BUDGET = 0.05
"""Under the cost of one study at a small site, so that the last analyst's studies pass it there. The site
reviews them, or it would sit out."""


@dataclass(frozen=True)
class Trial:
    """The faults strike the coordinators in turn, until they or the `seconds` run out."""

    kinds: Sequence[str]
    seconds: float = float("inf")
    coordinators: int = 3
    scenario: str = "demo"
    scale: float = 0.05
    hosts: bool = False
    encore: Sequence[str] = ()
    """Further faults, while every site is up and only its data is being damaged."""
    sites: int | None = None
    days: float = MEMBER_DAYS
    prepare: Callable[[list[Node]], Awaitable[None]] | None = None
    """Changes the homes before any node starts."""
    script: Callable[[Fleet, list[Node]], Awaitable[None]] | None = None
    """Events of its own, in place of all the faults."""


def schedule(kinds: Sequence[str], count: int, seed: int) -> list[str]:
    """Every kind of fault comes once before any comes twice."""
    draw = random.Random(seed)
    return [kind for _ in range(count) for kind in draw.sample(kinds, len(kinds))][:count]


async def torment(out: Path, trial: Trial, settings: run.Settings) -> Fleet:
    """Lay out and start a network in `out`, and record it there under the trial's faults."""
    with Ports() as ports:
        fleet = _plan(out / "fleet", trial, ports)
        members = _prepare(fleet, trial)
        guests = _guests(fleet, trial, len(members), ports)
        if trial.prepare:
            await trial.prepare(members)
        for node in members:
            node.start()
        try:
            nemesis = Nemesis(fleet, members, trial, settings, out, guests, ports.claim_in_a_row(3))
            async with asyncio.TaskGroup() as group:
                approving = group.create_task(nemesis.approve())
                last = nemesis.strike_last if trial.encore else None
                await run.record(fleet, out, nemesis.strike, settings, last)
                approving.cancel()
            (out / LOGS).mkdir()
            for site in members[trial.coordinators :]:
                (out / LOGS / f"{site.name}.json").write_bytes(site.release_log())
        finally:
            for node in members:
                node.signal(signal.SIGKILL, helpers=True)
                node.kill()
            for node in guests:
                node.kill()
    if crashed := [node.name for node in members if node.crashes]:
        raise RuntimeError(f"{crashed} ended by themselves; see their logs. The record can still be checked.")
    return fleet


def _plan(folder: Path, trial: Trial, ports: Ports) -> Fleet:
    first = ports.claim_in_a_row(3 * trial.coordinators)
    hosts = ",".join(nodes.address(n) if trial.hosts else LOOPBACK for n in range(trial.coordinators))
    options = [f"--coordinators={hosts}", f"--port={first}", f"--scale={trial.scale}", "--analysts=7"]
    options += [f"--sites={trial.sites}"] if trial.sites else []
    fleets.plan.main([str(folder), trial.scenario, *options, f"--days={trial.days}"], standalone_mode=False)
    return Fleet(folder)


def _prepare(fleet: Fleet, trial: Trial) -> list[Node]:
    roles = {replica.name: "coordinator" for replica in fleet.home("operator").network().coordinators}
    roles |= {site.name: "site" for site in fleet.world.sites}
    members = []
    for number, (name, role) in enumerate(roles.items()):
        home = fleet.path / "nodes" / name
        members.append(node := Host(role, home, number) if trial.hosts else Node(role, home))
        fleets.prepare.main([str(fleet.path), name, str(home)], standalone_mode=False)
        if role == "coordinator":
            _configure(node)
            node.keep_disk()
        elif name == fleet.world.sites[-1].name:
            tighten_budget(fleet, home)
        node.sync()
    return members


def tighten_budget(fleet: Fleet, home: Path) -> None:
    """For the last analyst alone, or no study would have every site until the faults are over."""
    trusted = tuple(each.path.name for each in fleet.analysts()[:-1])
    approval = Approval(hold=True, budget=TIGHT_BUDGET, trusted=trusted)
    write_policy(SiteHome(home).policy_file, replace(open_policy(), approval=approval))


def _configure(node: Node) -> None:
    node.home.mkdir(exist_ok=True)
    (node.home / "coordinator.toml").write_text("workers = 2\n")


def _guests(fleet: Fleet, trial: Trial, first: int, ports: Ports) -> dict[Node, Replica]:
    guests = {}
    for number in range(first, first + GUESTS):
        home, port = fleet.path / "nodes" / f"spare-{number}", ports.claim_in_a_row(3)
        node = Host("coordinator", home, number) if trial.hosts else Node("coordinator", home)
        host = nodes.address(number) if trial.hosts else LOOPBACK
        guests[node] = Replica(node.name, host, port, port + 1)
        _configure(node)
    return guests


class Nemesis:
    def __init__(
        self,
        fleet: Fleet,
        members: list[Node],
        trial: Trial,
        settings: run.Settings,
        out: Path,
        guests: dict[Node, Replica],
        spare_port: int,
    ) -> None:
        self._fleet, self._operator = fleet, fleet.home("operator")
        self._founders = self._operator.network().coordinators
        resizer = resizing.Resizer(fleet, guests, spare_port, self._until_served_by)
        self._faults = faults.FAULTS | {kind: getattr(resizer, kind) for kind in resizing.KINDS}
        wrong = wrong_disks.WrongDisks(resizer, lambda: self._until_served_by(self._founders))
        self._faults |= {kind: getattr(wrong, kind.replace("-", "_")) for kind in wrong_disks.KINDS}
        self._coordinators, self._sites = members[: trial.coordinators], members[trial.coordinators :]
        self._trial, self._settings, self._out = trial, settings, out
        self._healed, self._calm = asyncio.Event(), asyncio.Event()

    async def strike(self, workload: Workload) -> None:
        """Returns with everything running. An eighth of the sites, or two, are impaired all the while."""
        if self._trial.script:
            await self._until_served_by(self._founders)
            await self._trial.script(self._fleet, [*self._coordinators, *self._sites])
            self._calm.set()
            return
        draw = random.Random(self._settings.seed)
        task_threads = max(2, len(self._sites) // 8)
        deadline = time.monotonic() + self._trial.seconds
        async with asyncio.TaskGroup() as group:
            for lane in range(task_threads):
                group.create_task(self._impair(self._sites[lane::task_threads], random.Random(draw.random())))
            await self._until_served_by(self._founders)
            witness = group.create_task(workload.witness())
            for kind in self._trial.kinds:
                if time.monotonic() < deadline:
                    await self._episode(kind, draw)
            self._healed.set()
            await asyncio.sleep(SEATING_S)  # so that the next witness is sealed
            witness.cancel()
        for site in self._sites:
            site.signal(signal.SIGCONT)
        # One digest is owed only where no site missed a round, so the last faults stop no site.
        async with asyncio.TaskGroup() as group:
            damage = group.create_task(faults.damage(Strike(self._sites, [], FOREVER_S, random.Random(0))))
            witness = group.create_task(workload.witness())
            for kind in self._trial.encore:
                await self._episode(kind, draw)
            damage.cancel()
            witness.cancel()
        self._calm.set()

    async def strike_last(self) -> None:
        """It comes almost at once, since the study that it is to strike is short."""
        await self._episode("kill", random.Random(self._settings.seed), calm_s=(0.3, 0.3))

    async def approve(self) -> None:
        """Once the faults are over, each hospital approves the studies that its privacy budget holds."""
        await self._calm.wait()
        while True:
            await asyncio.sleep(3)
            for site in self._sites:
                for held in await asyncio.to_thread(operator.held_studies, site.home):
                    _say(f"approve {held.study}: {site.name}")
                    with suppress(operator.NotFound):
                        await asyncio.to_thread(operator.approve, site.home, held.study)

    async def _episode(self, kind: str, draw: random.Random, calm_s: tuple[float, float] = (1, 4)) -> None:
        await asyncio.sleep(draw.uniform(*calm_s))
        every = self._coordinators
        minority = draw.sample(every, draw.choice([1, 1, len(every) // 2]))
        victims = every if kind.endswith("-all") else minority
        others = [node for node in every if node not in victims]
        start = time.time()
        _say(f"{kind}: {', '.join(node.name for node in victims)}")
        await self._faults[kind](Strike(victims, others, draw.uniform(0.3, 10), draw))
        ended = time.time()
        _say("over")
        await self._until_served_by(self._founders)
        episode = Episode(kind, tuple(node.name for node in victims), start, ended, time.time())
        with (self._out / EPISODES).open("ab") as file:
            file.write(msgspec.json.encode(episode) + b"\n")

    async def _impair(self, sites: list[Node], draw: random.Random) -> None:
        kinds = [*(faults.OF_BUSY_SITES if self._settings.repeats else faults.OF_SITES)]
        if not self._trial.hosts:
            kinds = [kind for kind in kinds if kind in faults.ON_LOOPBACK | faults.ONLY_AT_SITES]
        while not self._healed.is_set():
            kind, site = draw.choice(kinds), draw.choice(sites)
            _say(f"{kind}: {site.name}")
            if isinstance(site, Host):
                site.set_clock(draw.choice(faults.SKEWS_S))
            await faults.FAULTS[kind](Strike([site], [], draw.uniform(0.5, 14), draw))
            await asyncio.sleep(draw.uniform(0, 1))

    async def _until_served_by(self, replicas: Sequence[Replica]) -> None:
        """A disk counts as damaged until its coordinator serves, so the next fault waits for that."""
        connector = aiohttp.TCPConnector(ssl=self._operator.client_context())
        async with aiohttp.ClientSession(connector=connector) as session:

            async def serves(replica: Replica) -> bool:
                try:
                    async with asyncio.timeout(10), session.get(replica.url + routes.HEALTH.path) as response:
                        health = await response.json()
                        is_changing = health.get("joining") or health.get("leaving")
                        return len(health.get("reachable", ())) == len(replicas) and not is_changing
                except (aiohttp.ClientError, TimeoutError):
                    return False

            async with asyncio.timeout(self._settings.patience_s):
                while not all(await asyncio.gather(*map(serves, replicas))):
                    await asyncio.sleep(0.2)
        _say("every coordinator serves")


def _say(text: str) -> None:
    print(f"{time.time():.2f} {text}", file=sys.stderr, flush=True)
