import asyncio
import inspect

import pytest

from tests.coordinator.toy import Analyst, ToySite, install
from tests.simulation.world import simulate


class Network:
    """Coordinators, toy sites and an analyst, in virtual time."""

    def __init__(self, world):
        self.world, self.sites, self.analyst = world, {}, Analyst(world, "ann")

    async def start(self, sites, kind=ToySite, **settings):
        self.notebooks = install(self.world, **settings)
        self.world.boot_all()
        await self.world.all_serving(10)
        for name, options in sites.items():
            self.sites[name] = site = kind(self.world, name, **options)
            await site.register()
            site.start()
        await asyncio.sleep(1)

    def driver_of(self, study):
        machines = self.world.machines.values()
        return next(m for m in machines if m.run and m.run.coordinator.gossip.rank(study) == 0)


@pytest.fixture
def simulated():
    """`@simulated` runs a scenario at once, with two seeds, on three coordinators unless told."""

    def run(scenario=None, *, replicas=3):
        if scenario is None:
            return lambda scenario: run(scenario, replicas=replicas)
        assert inspect.iscoroutinefunction(scenario)
        for seed in range(2):
            simulate(lambda world: scenario(Network(world)), seed, sizes=(replicas,))
        return None

    return run
