"""A burst in virtual time, with one slow site, under a small network's heartbeat and a large one's.

python -m journal.paths.slow_backlog
"""

import asyncio
from concurrent.futures import ProcessPoolExecutor
from itertools import cycle, product
from unittest import mock

from fedeffect.coordinator.cluster import presence
from tests.coordinator import conftest, toy
from tests.coordinator.test_jams import stay_with
from tests.simulation.loop import now
from tests.simulation.world import simulate

SITES, STUDIES = 20, 24
TASK_S = {"profile": 0.2, "map": 3.0, "fit": 0.4, "score": 1.5}
RULE = {"min_site_share": 0.7, "min_patient_share": 0.8, "wait_s": 2}


class Site(toy.ToySite):
    """What it is given as `took_s` multiplies the cost of the task in hand."""

    @property
    def took_s(self):
        return self._slowness * TASK_S[self.tasks[0].step]

    @took_s.setter
    def took_s(self, slowness):
        self._slowness = slowness


async def burst(net, slowdown, figures):
    speeds = {f"s{n:02}": 0.7 + 0.6 * n / SITES for n in range(SITES)} | {"s07": slowdown}
    await net.start({name: {"rows": 1000, "took_s": speed} for name, speed in speeds.items()})
    for site, name in zip(net.sites.values(), cycle(net.world.machines)):
        stay_with(site, name)
    await asyncio.sleep(10)
    began, studies = now(), [await net.analyst.submit(f"k{n}", coverage=RULE, seed=n) for n in range(STUDIES)]
    for study in studies:
        await net.analyst.until(study, within_s=3000)
    figures.append(round(now() - began))


def run(case):
    (beat_s, slowdown), figures = case, []
    slow_beat = mock.patch.object(presence, "POLLS_A_SECOND", SITES / beat_s)
    with slow_beat, mock.patch.object(conftest, "ToySite", Site):
        for seed in range(2):
            simulate(lambda world: burst(conftest.Network(world), slowdown, figures), seed, sizes=(1,))
    return f"a beat of {beat_s} s, and one site {slowdown} times slower: {figures} s"


if __name__ == "__main__":
    with ProcessPoolExecutor(4) as pool:
        print(*pool.map(run, product((1.0, 3.3), (1, 5, 7, 10))), sep="\n")
