# Runs at commit a52c61a.
"""Three studies of 1,000 sites in virtual time, with half of the sites' uploads behind one queue.

    python -m journal.paths.jam

The coordinator cannot see the queue, which passes 20 uploads a second. 25 sites are dead and 25 hang.
"""

import asyncio
import logging
import random
from contextlib import nullcontext
from unittest import mock

from fedeffect.synth import make_world
from journal.paths import stacked_patience as patience
from tests.coordinator.conftest import Network
from tests.coordinator.test_jams import behind, stay_with
from tests.simulation.loop import now
from tests.simulation.world import simulate

ROWS = {site.name: site.rows for site in make_world("thousand").sites}
RULE = {"min_site_share": 0.7, "min_patient_share": 0.8, "wait_s": 30}


async def studies(world):
    net, link, names = Network(world), asyncio.Lock(), random.Random(0).sample(list(ROWS), len(ROWS))
    await net.start({name: {"rows": rows, "took_s": 0.3 + 4 * rows / 1.5e6} for name, rows in ROWS.items()})
    for site in net.sites.values():
        stay_with(site, *world.machines)
    for name in names[:25]:
        net.sites[name].stop()
    for name in names[25:50]:
        net.sites[name].took_s = 1e6
    for name in names[::2]:
        net.sites[name].send = behind(link, 0.05, net.sites[name].send)
    print(f"healthy sites hold {sum(map(ROWS.get, names[50:])) / sum(ROWS.values()):.1%}")
    await asyncio.sleep(15)
    for seed in range(3):
        began, study = now(), await net.analyst.submit(f"k{seed}", coverage=RULE, seed=seed)
        await net.analyst.until(study, within_s=600)
        heard = (await net.analyst.result(study, 1))["summaries"]
        share = sum(map(ROWS.get, heard)) / sum(ROWS.values())
        print(f"{now() - began:.0f} s, {len(heard)} sites, {share:.1%} of patients", flush=True)


if __name__ == "__main__":
    logging.disable()
    for name, crowd in (("with no rule for jams", len(ROWS) + 1), ("0.2.0", patience.CROWD), ("today", None)):
        print(name, end=": ")
        with patience.installed() if crowd else nullcontext(), mock.patch.object(patience, "CROWD", crowd):
            simulate(studies, 0, sizes=(1,))
