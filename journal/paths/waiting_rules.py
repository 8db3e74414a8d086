# Runs at commit a52c61a.
"""Rules for whom a round waits for, on the production rounds in virtual time.

    python -m journal.paths.waiting_rules

Forty toy sites have Meridian's sizes. A round takes the largest 3 s, and the others less in proportion.
"""

import asyncio
import statistics
from unittest import mock

from fedeffect.coordinator.scheduling import rounds
from fedeffect.coordinator.state import records
from fedeffect.synth import make_world
from journal.paths.stacked_patience import Pace, installed
from tests.coordinator.conftest import Network
from tests.coordinator.toy import Analyst
from tests.simulation.loop import now
from tests.simulation.world import simulate

ROWS = {site.name: site.rows for site in make_world("meridian").sites}
OFFLINE, SLOW = list(ROWS)[9:30:10], list(ROWS)[3:13:8]
RULE = {"min_site_share": 0.7, "min_patient_share": 0.6, "wait_s": 20}


def fixed(limit_s):
    def expects(pace, site, queued, presence, time):
        return time - pace._opened < limit_s

    return expects


async def fit_roll(ledger_cache, study):
    stage = records.decode_stage((await ledger_cache.sync()).get(records.stage_key(study, 4)))
    return await ledger_cache.participants(stage.participant_list)


async def week(world, arrivals):
    """Returns each study's wait, and the share of patients that its Fit round heard from."""
    net = Network(world)
    speed = {name: 30 if name in SLOW else 1 for name in ROWS}
    await net.start({n: {"rows": r, "took_s": (0.1 + 3 * r / 8e6) * speed[n]} for n, r in ROWS.items()})
    for name in OFFLINE:
        net.sites[name].stop()

    async def study(number, at_s, owner):
        await asyncio.sleep(5 + at_s)
        began, analyst = now(), Analyst(world, owner)
        id = await analyst.submit(str(number), coverage=RULE, seed=number)
        while (await analyst.status(id)).state == "pending":
            await asyncio.sleep(1)
        waited_s = now() - began
        participant_list = await analyst.call(lambda c: fit_roll(c.parts.ledger_cache, id))
        return waited_s, sum(ROWS[site] for site in rounds.summaries(participant_list)) / sum(ROWS.values())

    return await asyncio.gather(*(study(number, *each) for number, each in enumerate(arrivals)))


def run(arrivals):
    outcomes = []

    async def scenario(world):
        outcomes.extend(await week(world, arrivals))

    simulate(scenario, 0, sizes=(1,))
    return outcomes


def main():
    steady = [(18 * number + (number % 3) * -15, f"analyst-{number}") for number in range(1, 19)]
    healthy = sum(rows for name, rows in ROWS.items() if name not in OFFLINE + SLOW) / sum(ROWS.values())
    print(f"healthy sites hold {healthy:.1%}")
    rules = {"2 s": fixed(2), "5 s": fixed(5), "15 s": fixed(15), "online": fixed(1e9), "pace": Pace._expects}
    for name, expects in rules.items():
        with installed(), mock.patch.object(Pace, "_expects", expects):
            waits, shares = zip(*run(steady), strict=True)
        print(f"{name}: median {statistics.median(waits):.0f} s, worst {max(waits):.0f} s,", end=" ")
        print(f"patients in the fit {statistics.mean(shares):.1%}, least {min(shares):.1%}", flush=True)


if __name__ == "__main__":
    main()
