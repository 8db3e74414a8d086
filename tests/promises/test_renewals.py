"""A loaded network outlives its first certificates, with no restart and no authority."""

import asyncio
import shutil
import time

import pytest

from fedeffect.identity.home import Home
from fedeffect.identity.pki import DAY_S
from fedeffect.wire import routes
from fedeffect.wire.dial import Dialler
from tests.promises.scripted import longest_pause_s, recorded

LIFETIME_S = 75


@pytest.mark.timed
async def test_a_network_lives_through_three_renewals_with_a_site_off_across_one(tmp_path):
    async def live(fleet, nodes):
        shutil.rmtree(fleet.path / "authority")
        people = [*fleet.analysts(), fleet.home("operator")]
        homes = [*people, *(Home(node.home) for node in nodes)]
        first_end, away = max(home.credential().expires for home in homes), nodes[-2]

        async def go_on_until(moment):
            while time.time() < moment:
                await asyncio.sleep(1)
                for home in people:
                    async with Dialler(home) as dialler:
                        assert not (await dialler.call(routes.COORDINATORS)).warnings

        await go_on_until(Home(away.home).credential().renews_at + LIFETIME_S / 4)
        away.kill()
        await go_on_until(Home(away.home).credential().renews_at + LIFETIME_S / 8)
        away.start()
        await go_on_until(first_end + LIFETIME_S / 5)
        for node in nodes:
            renewals = node.home.with_suffix(".log").read_text().count('"event":"renewed"')
            assert renewals >= (2 if node is away else 3), node.name
        idle.append(asyncio.create_task(go_on_until(float("inf"))))

    idle = []
    try:
        record = await recorded(tmp_path, live, days=LIFETIME_S / DAY_S)
    finally:
        for task in idle:
            task.cancel()
    assert longest_pause_s(record) < 2
