"""Clients of the ledger under faults, and a checker for each thing that the ledger promises them."""

import asyncio
from contextlib import suppress
from itertools import count, permutations

from fedeffect.ledger import MissingFile, Unavailable
from tests.simulation.loop import now
from tests.simulation.machine import digest_of
from tests.simulation.world import Nemesis


class History:
    """All that clients were told. A value is also the content of its record's two files."""

    def __init__(self, world):
        self.world = world
        self.known, self.known_at, self.released = {}, {}, set()
        world.event_hooks.append(self.check_caught_up)

    def files(self, key):
        value = self.known[key]
        return [digest_of(value)] + [digest_of(b"working " + value)] * (key not in self.released)

    def told(self, key, value):
        self.world.check(self.known.setdefault(key, value) == value, "one value", key)
        if key not in self.known_at:
            self.known_at[key] = now()
            self.check_durable(key)

    def check_durable(self, key):
        """A damaged disk may have held it a moment ago; any other disk must hold it now."""
        machines, world = self.world.machines.values(), self.world
        holders = sum(m.damaged or m.value(key) == self.known[key] for m in machines)
        world.check(holders >= world.majority, "durable", f"{key} is on {holders} disks")
        for digest in self.files(key):
            holders = sum(m.damaged or m.has_file(digest) for m in machines)
            world.check(holders >= world.majority, "durable", f"a file of {key} is on {holders} disks")

    def check_fresh(self, expected, records):
        self.world.check(
            set(expected) <= set(records), "fresh", f"a read lacks {set(expected) - set(records)}"
        )
        for key, value in records.items():
            self.told(key, value)

    def check_caught_up(self, run, event):
        """From its install on, a replica votes and answers."""
        if event != "install":
            return
        rotted = set().union(*(machine.rotted for machine in self.world.machines.values()))
        for key in (key for key, at in self.known_at.items() if at < run.began):
            files = all(digest in rotted or run.machine.has_file(digest) for digest in self.files(key))
            holds = files and run.machine.value(key) == self.known[key]
            self.world.check(holds, "caught up", f"{run.name} counts without {key} or its files")


class Clients:
    def __init__(self, world):
        self.world, self.random, self.history = world, world.random, History(world)
        self._serial, self._keys = count(), ["key 0"]

    async def create(self, run, key=None):
        """Most keys are recent ones, so that writers race, and retry what may have half happened."""
        if self.random.random() < 0.4:
            self._keys.append(f"key {len(self._keys)}")
        key, value = key or self.random.choice(self._keys[-4:]), b"value %d" % next(self._serial)
        kept, working = [await run.ledger.put_file(prefix + value) for prefix in (b"", b"working ")]
        self.history.told(key, await run.ledger.create(key, value, [kept], [working]))
        self.world.tally["writes"] += 1

    async def read(self, run):
        expected = list(self.history.known)
        self.history.check_fresh(expected, dict(await run.ledger.scan("")))
        self.world.tally["reads"] += 1

    async def tidy(self, run):
        if self.history.known:
            key = self.random.choice(list(self.history.known))
            self.history.released.add(key)
            with suppress(KeyError):
                await run.ledger.release(key)
        self.world.tally["files collected"] += await run.ledger.collect()

    async def work(self, pause_s):
        while True:
            await asyncio.sleep(self.random.expovariate(1 / pause_s))
            action = self.random.choice([self.create, self.create, self.read, self.read, self.tidy])
            with suppress(Unavailable, MissingFile):
                await self.world.on(self.world.pick(), action)

    async def audit(self, run):
        await self.read(run)
        for key in list(self.history.known):
            self.history.check_durable(key)
            for digest in self.history.files(key):
                try:
                    sound = digest_of(await run.ledger.read_file(digest)) == digest
                except MissingFile:
                    sound = False
                self.world.check(sound, "durable", f"a file of {key} is lost")


async def eventually(world, machine, action, within_s):
    deadline = now() + within_s
    while True:
        with suppress(Unavailable, MissingFile):
            return await world.on(machine, action)
        world.check(now() < deadline, "progress", f"{machine.name} fails at {action.__name__}")
        await asyncio.sleep(0.05)


async def storm(world):
    """Any faults at all, with a minority of disks damaged at a time. Afterwards everything must work."""
    clients = Clients(world)
    world.boot_all()
    await world.all_serving(5)
    workers = [asyncio.create_task(clients.work(0.2)) for _ in range(4)]
    await Nemesis(world).run(7)
    for worker in workers:
        worker.cancel()
    await world.all_serving(15)
    for machine in world.machines.values():
        await eventually(world, machine, clients.create, 10)
        await eventually(world, machine, clients.audit, 10)


async def lost_race(world):
    """A value reaches one disk, which vanishes while the key may go to another. Then everyone restarts.

    Random faults seldom line this up, so only the cast and the timing are left to the seed.
    """
    clients, random, network = Clients(world), world.random, world.network
    loner, *rest = random.sample(list(world.machines.values()), len(world.machines))
    world.boot_all()
    await world.all_serving(5)
    await eventually(world, loner, clients.create, 5)

    async def contend(run):
        await clients.create(run, "contested")

    for other in rest:
        network.held["Put", loner.name, other.name] = random.uniform(0.5, 3)
        network.held["Tail", other.name, loner.name] = 3
        network.held["Seal", other.name, loner.name] = network.held["Begin", other.name, loner.name] = 3
    loner.run.mesh.tasks.spawn(contend(loner.run))
    await asyncio.sleep(0.2)
    if random.random() < 0.3:
        loner.run.mesh.tasks.spawn(clients.read(loner.run))
        await asyncio.sleep(0.1)
    if random.random() < 0.5:
        loner.crash()
    else:
        network.refused.update((other.name, loner.name) for other in rest)
        network.held.update({("Greet", loner.name, other.name): 3 for other in rest})
    rest[0].run.leave_epoch()
    await asyncio.sleep(random.uniform(1.5, 3))
    await eventually(world, rest[1], contend, 10)
    await asyncio.sleep(random.uniform(0, 1))

    network.held.clear()
    network.refused.clear()
    for machine in world.machines.values():
        machine.crash(power_loss=True)
    random.choice(rest).load(random.choice([None, loner.images[0]]))
    for machine in random.sample(list(world.machines.values()), len(world.machines)):
        await asyncio.sleep(random.choice([0, 0.7]))
        machine.boot()
    for machine in world.machines.values():
        await eventually(world, machine, clients.audit, 10)


async def torment(world, machine):
    """One machine misbehaves for good, in a mix of ways."""
    random, network = world.random, world.network
    links = [pair for pair in permutations(world.machines, 2) if machine.name in pair]
    ways = random.sample(["flap", "flap", "pause", "cut", "firewall", "slow", "full"], random.randint(1, 3))
    period_s = random.choice([0.4, 1, 3])
    world.tally.update(ways)
    while True:
        if "cut" in ways:
            network.cut.difference_update(links)
            network.cut.update(random.sample(links, random.randint(0, 3)))
        if "firewall" in ways:
            network.refused.difference_update(links)
            network.refused.update(random.sample(links, random.randint(1, len(links))))
        machine.disk_s = random.choice([0.5, 3]) if "slow" in ways else 0.001
        machine.full = "full" in ways and random.random() < 0.8
        if "flap" in ways:
            machine.crash()
            if random.random() < 0.3:
                machine.load()
            await asyncio.sleep(random.uniform(0, period_s / 4))
            machine.boot()
        await asyncio.sleep(random.uniform(0, period_s))
        if "pause" in ways:
            machine.paused_until = now() + random.uniform(0, period_s)
            await asyncio.sleep(random.uniform(0, 2 * period_s))


async def nuisance(world):
    """A minority flaps, or is slow or half connected. The rest must serve within 2 s, and mostly at once."""
    clients, machines = Clients(world), list(world.machines.values())
    world.network.mean_s = world.random.choice([0.001, 0.01])
    world.boot_all()
    await world.all_serving(5)
    await eventually(world, machines[0], clients.create, 5)
    world.random.shuffle(machines)
    healthy = machines[: world.majority]
    torments = [asyncio.create_task(torment(world, machine)) for machine in machines[world.majority :]]
    start, stalled_s = now(), 0.0
    while now() < start + 10:
        for action in (clients.create, clients.read):
            began = now()
            await eventually(world, world.random.choice(healthy), action, 2)
            world.check(now() - began < 2, "no stall", f"{action.__name__} took {now() - began:.2f} s")
            stalled_s += (now() - began) * (now() - began > 0.25)
        await asyncio.sleep(0.2)
    world.check(stalled_s < 5, "no stall", f"service was held up for {stalled_s:.1f} s in 10")
    world.tally["stalled ms"] += round(1000 * stalled_s)
    for task in torments:
        task.cancel()


async def sick(world):
    """A minority falls sick and stays so. It must say why, and the rest must serve with few new epochs."""
    clients, random = Clients(world), world.random
    world.boot_all()
    await world.all_serving(5)
    await eventually(world, world.pick(), clients.create, 5)
    machines = random.sample(list(world.machines.values()), len(world.machines))
    healthy, ailing = machines[: world.majority], machines[world.majority :]
    illness = random.choice(["vanished folder", "full disk"])
    world.tally[illness] += 1
    for machine in ailing:
        if illness == "vanished folder":
            machine.vanish()
        else:
            machine.full = True
    installs = []
    world.event_hooks.append(lambda run, event: event == "install" and installs.append(run.name))
    for turn in range(60):
        if turn == 20 and illness != "vanished folder":
            healthy[0].crash()
            healthy[0].boot()
            await eventually(world, healthy[0], clients.read, 3)
        for action in (clients.create, clients.read):
            await eventually(world, random.choice(healthy), action, 2)
        await asyncio.sleep(0.2)
    world.check(installs.count(healthy[1].name) <= 1, "no stall", f"epochs were installed by {installs}")
    for machine in ailing:
        world.check(machine.run.ledger.status().fault, "honest", f"{machine.name} hides its {illness}")
