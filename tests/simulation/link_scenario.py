"""Links that narrow under load. No healthy site may be marked absent, or stay where another home is quicker.

The sites choose their homes with the product's `keep_quickest`, and by nothing else.
"""

import asyncio
import math
from contextlib import suppress

from msgspec.structs import replace

from fedeffect.ledger import Unavailable
from fedeffect.wire import homing
from tests.coordinator.toy import Analyst, ToySite, install
from tests.simulation.loop import now

HANDSHAKE_BYTES, MOVED_WITHIN_S = 4000, 20


class Way:
    """What the dialler knows of one coordinator."""

    def __init__(self, site, name):
        self._site, self.name = site, name
        self.beat_s = site.world.machines[name].run.coordinator.components.presence.beat_s

    def waited_s(self):
        end = self._site.streams.ends.get(self.name)
        return end.waited_s() if end and not end.reading.done() else 0.0

    async def answers(self):
        async def ping(run):
            run.coordinator.network.ping()

        network, ends = self._site.world.network, (self._site.name, self.name)
        self._site.world.tally["pings"] += 1
        for way in (ends, ends[::-1]):
            await asyncio.sleep(network.through_at(*way, HANDSHAKE_BYTES) - now())
        with suppress(Unavailable):
            await network.call(self._site, self.name, ping)
            return True
        return False


class MovingSite(ToySite):
    def settle(self, home, padding):
        self.reaches.sort(key=lambda name: name != home)
        self.ways, self.moves = {name: Way(self, name) for name in self.reaches}, 0
        self.streams.padding = padding
        self.start()
        watch = homing.keep_quickest(self._in_order, self._move, self.world.random.random())
        self._loops.append(asyncio.create_task(watch))

    def _in_order(self):
        return [self.ways[name] for name in self.reaches]

    def _move(self, home, other):
        self.reaches.sort(key=lambda name: (name != other.name, name == home.name))
        self.moves += 1
        self.streams.ends[home.name].reading.cancel()

    async def call(self, work, timeout_s=None):
        while self._loops:
            with suppress(Unavailable):
                return await work(self.reaches[0])
            await asyncio.sleep(0.1)
        return await super().call(work)

    async def work(self, poll=None):
        return await super().work(replace(poll, node=self.name))


async def keep_studying(world, name, sites, waits_s):
    analyst = Analyst(world, name)
    for seed in range(1000):
        rule = {"min_patient_share": 0.5, "wait_s": world.random.choice(waits_s)}
        study = await analyst.submit(f"{name} {seed}", coverage=rule, seed=seed)
        await analyst.until(study, within_s=900)
        absent = {site.name for site in sites} - {*(await analyst.result(study, 1))["summaries"]}
        world.check(not absent, "link: absent", f"{sorted(absent)} at {now():.1f} s, under {rule}")
        world.tally["studies"] += 1


async def narrow_links(world):
    """The fault is one home's link, in either direction or both; or every home's; or one site's own."""
    random, network, homes = world.random, world.network, [*world.machines]
    size, fault = random.choice([15, 1000, 1000]), random.choice(["home", "home", "home", "all", "own"])
    install(world)
    world.boot_all()
    await world.all_serving(5)
    for machine in world.machines.values():
        machine.run.coordinator.components.presence.size = lambda: size
    count = len(homes) * random.choice([3, 4, 5])
    sites = [MovingSite(world, f"s{n:02}", 1000, random.uniform(0.2, 0.3)) for n in range(count)]
    for number, site in enumerate(sites):
        await site.register()
        site.settle(homes[number % len(homes)], padding=36_000)
    await asyncio.sleep(2)
    waits_s = [0, 2, 10] if fault == "home" else [0]  # a deadline may rightly leave out a site that is slow
    analysts = [
        asyncio.create_task(keep_studying(world, f"analyst {n}", sites, waits_s))
        for n in range(random.choice([1, 2, 3]))
    ]
    await asyncio.sleep(random.uniform(0, 5))
    if fault == "home":
        rate = math.exp(random.uniform(math.log(500), math.log(8000)))
        for is_inward in random.choice([[True], [False], [True, False]]):
            network.bytes_a_second[homes[0], is_inward] = rate
    else:
        rate = random.uniform(15_000, 40_000)
        for name in homes if fault == "all" else [sites[0].name]:
            network.bytes_a_second |= {(name, True): rate, (name, False): rate}
    await asyncio.sleep(MOVED_WITHIN_S)
    if fault == "home":
        staying = [site.name for site in sites if site.reaches[0] == homes[0]]
        world.check(len(staying) < 2, "link: stayed", f"{staying} are still behind {rate:.0f} bytes a second")
    await asyncio.sleep(10)
    if fault == "own":
        world.check(not any(site.moves for site in sites), "link: moved", "a site left a sound home")
    world.check(max(site.moves for site in sites) <= 3, "link: moved", "a site keeps moving")
    world.tally["moves"] += sum(site.moves for site in sites)
    for analyst in filter(asyncio.Task.done, analysts):
        analyst.result()
