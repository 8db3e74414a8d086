"""Machines, a network and a seed; and the faults that are done to them."""

import asyncio
import gc
from collections import Counter
from itertools import permutations
from random import Random

from tests.simulation.loop import VirtualLoop, now
from tests.simulation.machine import Machine
from tests.simulation.network import Network


class Violation(AssertionError):
    def __init__(self, checker, detail):
        super().__init__(f"{checker}: {detail}")
        self.checker = checker


class World:
    def __init__(self, seed, sizes=(3, 3, 3, 5)):
        self.random = Random(seed)
        size = self.random.choice(sizes)
        self.majority = size // 2 + 1
        self.spare_disks = size - self.majority
        self.network = Network(self)
        self.machines = {}
        self.machines = {name: Machine(self, name) for name in "abcde"[:size]}
        self.tally = Counter()
        self.boot_hooks, self.event_hooks = [], []
        self.failure = asyncio.get_running_loop().create_future()

    def on_boot(self, run):
        for hook in self.boot_hooks:
            hook(run)

    def on_event(self, run, event):
        for hook in self.event_hooks:
            hook(run, event)

    def check(self, holds, checker, detail):
        if not holds and not self.failure.done():
            self.failure.set_exception(Violation(checker, f"{detail} (at {now():.3f} s)"))

    def pick(self):
        return self.random.choice(list(self.machines.values()))

    def boot_all(self):
        for machine in self.machines.values():
            machine.boot()

    async def all_serving(self, within_s, checker="progress"):
        deadline = now() + within_s
        while not all(
            len(m.run.ledger.status().serving) == len(self.machines) for m in self.machines.values()
        ):
            self.check(now() < deadline, checker, [m.run.ledger.status() for m in self.machines.values()])
            await asyncio.sleep(0.1)

    async def on(self, machine, work):
        """Runs `work(run)` in the machine's process. None if it is down, or dies first."""
        if run := machine.run:
            task = run.mesh.tasks.spawn(work(run))
            await asyncio.wait([task])
            return None if task.cancelled() else task.result()
        return None


class Nemesis:
    """Each schedule draws its own mix of faults, so that rare kinds are not always drowned by the rest."""

    FAULTS = (
        "crash",
        "outage",
        "pause",
        "isolate",
        "cut_links",
        "firewall",
        "slow",
        "fill",
        "rot",
        "ambush",
        "leave_epoch",
        "vanish",
    )

    def __init__(self, world):
        self.world, self.random = world, world.random
        self.active, self._undo, self._ambushes = True, {}, []
        self._mix = ["crash", "hold_back", *self.random.sample(self.FAULTS, self.random.randint(2, 6))]
        self._damage = self.random.choice([0.3, 0.9])
        world.event_hooks.append(self._spring)

    async def run(self, duration_s):
        network, random = self.world.network, self.random
        network.mean_s = random.choice([0.001, 0.005, 0.02, 0.06])
        network.loss, network.stray = random.choice([0, 0, 0.02]), random.choice([0, 0, 0.01, 0.04])
        end, gap_s = now() + duration_s, random.choice([0.3, 0.6, 1.2])
        while now() < end:
            await asyncio.sleep(random.expovariate(1 / gap_s))
            (machine := self.world.pick()).images.append(machine.image())
            self.world.tally[fault := random.choice(self._mix)] += 1
            getattr(self, fault)(self.world.pick())
        self.active = False
        network.mean_s, network.loss, network.stray = 0.002, 0, 0
        for handle, undo in self._undo.items():
            handle.cancel()
            undo()

    def _later(self, undo, longest_s=3.0):
        """Ends a fault after a while, or when the storm ends. Ending one twice is harmless."""
        delay_s = self.random.choice([0.02, 0.2, 1]) * self.random.uniform(0.2, longest_s)
        self._undo[asyncio.get_running_loop().call_later(delay_s, undo)] = undo

    def _may_damage(self, machine):
        others = sum(m.damaged for m in self.world.machines.values() if m is not machine)
        return others + 1 <= self.world.spare_disks

    def crash(self, machine):
        machine.crash(power_loss=self.random.random() < 0.5)
        if self.random.random() < self._damage and self._may_damage(machine):
            image = self.random.choice([None, machine.images[-1], self.random.choice(machine.images)])
            machine.load(image)
            self.world.tally["old disk" if image else "empty disk"] += 1
        self._later(machine.boot)

    def outage(self, _):
        for machine in self.world.machines.values():
            self.crash(machine)

    def ambush(self, _):
        """Strikes a machine just after a write to its disk, before or after it can say so."""
        self._ambushes.append(self.random.choice(["seal", "install", "put", "put"]))

    def _spring(self, run, event):
        if self.active and event in self._ambushes:
            self._ambushes.remove(event)
            strike = self.random.choice([self.crash, self.crash, self.isolate])
            delay_s = self.random.choice([0, 1e-4, self.world.network.mean_s])
            asyncio.get_running_loop().call_later(delay_s, lambda: self.active and strike(run.machine))

    def leave_epoch(self, machine):
        if machine.run and len(self.world.machines) > 1:
            machine.run.leave_epoch()

    def vanish(self, machine):
        def restart():
            if machine.run and machine.run.db is not machine.db:
                machine.crash()
                machine.boot()

        if self._may_damage(machine):
            machine.vanish()
            self._later(restart)

    def pause(self, machine):
        machine.paused_until = now() + self.random.uniform(0.1, 3)

    def _sever(self, links, pairs):
        links.update(pairs)
        self._later(lambda: links.difference_update(pairs), longest_s=5)

    def _links(self):
        return list(permutations(self.world.machines, 2))

    def isolate(self, machine):
        ends = self.random.choice([(0,), (1,), (0, 1)])
        self._sever(
            self.world.network.cut, [p for p in self._links() if any(p[e] == machine.name for e in ends)]
        )

    def cut_links(self, _):
        self._sever(self.world.network.cut, [pair for pair in self._links() if self.random.random() < 0.3])

    def firewall(self, _):
        self._sever(
            self.world.network.refused, [pair for pair in self._links() if self.random.random() < 0.4]
        )

    def hold_back(self, _):
        held, random = self.world.network.held, self.random
        kinds = random.choice(
            [["Put"], ["Put", "Tail"], ["Put", "Fetch"], ["Seal", "Begin"], ["Sums"], ["Hold"]]
        )
        share, longest_s = random.choice([0.5, 0.8, 1]), random.choice([0.5, 1.9, 6])
        delays = {
            (kind, *pair): random.uniform(0, longest_s)
            for pair in self._links()
            if random.random() < share
            for kind in kinds
        }
        held.update(delays)
        self._later(lambda: [held.pop(link, None) for link in delays], longest_s=8)

    def slow(self, machine):
        machine.disk_s = self.random.choice([0.05, 0.5, 2])
        self._later(lambda: setattr(machine, "disk_s", 0.001), longest_s=6)

    def fill(self, machine):
        machine.full = True
        self._later(lambda: setattr(machine, "full", False))

    def rot(self, machine):
        if machine.files and self._may_damage(machine):
            digest = self.random.choice(list(machine.files))
            machine.files[digest] = b"rot"
            machine.rotted.add(digest)


def simulate(scenario, seed, **settings):
    """Runs `scenario(world)` in virtual time. Returns the tally, or raises the first `Violation`."""

    async def main():
        world = World(seed, **settings)

        def unexpected(_, context):
            if "never retrieved" not in context["message"]:
                world.check(False, "no crash", repr(context.get("exception")) + context["message"])

        asyncio.get_running_loop().set_exception_handler(unexpected)
        work = asyncio.create_task(scenario(world))
        try:
            await asyncio.wait([work, world.failure], return_when=asyncio.FIRST_COMPLETED)
            (world.failure if world.failure.done() else work).result()
        finally:
            world.failure.cancel()
            for machine in world.machines.values():
                machine.crash()
        world.tally["virtual ms"] = round(1000 * now())
        return world.tally

    gc.disable()  # a finaliser that ran at an arbitrary moment could disturb the schedule
    try:
        with asyncio.Runner(loop_factory=VirtualLoop) as runner:
            return runner.run(main())
    finally:
        gc.enable()
