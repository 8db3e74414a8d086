"""Ordinary mishaps of a deployed network, each under load."""

import asyncio
import re
import shutil
import subprocess
import sys
import time
from contextlib import AsyncExitStack
from pathlib import Path
from statistics import mode

import aiohttp
import msgspec
import pytest

from benchmarks.promises.record import EPISODES, Episode
from benchmarks.promises.service import CUTS_OFF_CLIENTS
from fedeffect.coordinator.cluster.address_book import LINGER_S
from fedeffect.identity.home import Home
from fedeffect.wire import routes
from fedeffect.wire.dial import Dialler
from tests.end_to_end.network import COMMAND, fedeffect
from tests.ledger.links import BEHIND, FRONT, Link, relayed
from tests.promises.as_if_large import ARRIVALS
from tests.promises.scripted import absent, longest_pause_s, recorded, until
from tests.wire.tinyproxy import needs_tinyproxy, tinyproxy


@needs_tinyproxy
async def test_sites_and_analysts_work_through_a_web_proxy_that_restarts(tmp_path):
    """It is down for longer than a client's patience, as it used to be only on a busy machine."""
    ports = []

    def prepare(nodes):
        ports.extend(replica.port for replica in Home(nodes[0].home).network().coordinators)
        proxy.start(ports)
        for home in (*(node.home for node in nodes[3:]), *tmp_path.glob("fleet/homes/analyst-*")):
            proxy.serve(home)

    async def restart(fleet, nodes):
        async with Dialler(fleet.home("operator")) as operator:
            await asyncio.sleep(8)
            start = time.time()
            proxy.kill()
            await until(operator, routes.COORDINATORS, lambda health: health.sites_online == 0)
            await asyncio.sleep(start + 11 - time.time())
            await asyncio.to_thread(proxy.start, ports)
            outage = Episode(CUTS_OFF_CLIENTS, (), start, time.time(), time.time())
            (tmp_path / EPISODES).write_bytes(msgspec.json.encode(outage))
            await until(operator, routes.COORDINATORS, lambda health: health.sites_online == len(nodes) - 3)

    with tinyproxy(tmp_path) as proxy:
        await recorded(tmp_path, restart, prepare=lambda nodes: asyncio.to_thread(prepare, nodes))


def in_front_of(nodes):
    for node in nodes[:3]:
        with (node.home / "coordinator.toml").open("a") as settings:
            settings.write(f'listen = "{BEHIND}"\n')
    replicas = Home(nodes[0].home).network().coordinators
    private = [(each.name, each.peer_port) for each in replicas]
    public = [(each.name, each.port) for each in replicas]
    return relayed(lambda: {node.name: node.pid for node in nodes[:3]}, private, public)


async def test_sites_that_seldom_ping_leave_a_narrow_link_and_are_not_marked_absent(tmp_path):
    made, late_polls, sites = [], [], 13  # so that one coordinator has five

    async def prepare(nodes):
        public = [(each.name, each.port) for each in Home(nodes[0].home).network().coordinators]
        made.append(await stack.enter_async_context(relayed(dict, [], public, front=BEHIND, behind=FRONT)))
        for addresses in (node.home / "network.toml" for node in nodes[3:]):
            addresses.write_text(addresses.read_text().replace(FRONT, BEHIND))
        for node in nodes[:3]:
            node._launcher = [sys.executable, Path(__file__).with_name("as_if_large.py")]

    def polls(node):
        return [
            (float(at), site) for at, site in re.findall(r"(.*) (.*)\n", (node.home / ARRIVALS).read_text())
        ]

    async def narrow(fleet, nodes):
        await asyncio.sleep(15)
        in_order = sorted((*poll, number) for number in range(3) for poll in polls(nodes[number]))
        busiest = nodes[mode({site: number for _, site, number in in_order}.values())]
        made[0].faulty[busiest.name] = Link(bytes_a_second=5e6 / 8 * sites / 1000)
        await asyncio.sleep(20)
        sent_later = await made[0].delivered_to(busiest.name)
        await asyncio.sleep(20)
        late_polls.extend(at - sent_later for at, _ in polls(busiest) if at > sent_later)

    async with AsyncExitStack() as stack:
        record = await recorded(tmp_path, narrow, prepare=prepare, sites=sites)
    assert (late_polls, absent(record)) == ([], set())


async def under_bad_links(tmp_path):
    """Each fault strikes another coordinator."""
    made = []

    async def prepare(nodes):
        made.append(await stack.enter_async_context(in_front_of(nodes)))

    async def strike(fleet, nodes):
        (links,) = made
        for node, link in zip(nodes[:3], (None, Link(0.02, loss=0.1), Link(is_cut=True)), strict=True):
            await asyncio.sleep(4)
            if link:
                links.faulty[node.name] = link
            else:
                await links.slow_down(node.name, 0.45)
            await asyncio.sleep(10)
            links.faulty.clear()

    async with AsyncExitStack() as stack:
        return await recorded(tmp_path, strike, prepare=prepare)


@pytest.mark.timed
async def test_one_coordinators_bad_link_pauses_no_write_for_long_and_loses_no_site(tmp_path):
    record = await under_bad_links(tmp_path)
    assert longest_pause_s(record) < 2
    assert not absent(record)


async def test_a_lost_machine_is_replaced_by_one_command_on_each_side_though_the_network_has_stopped(
    tmp_path,
):
    async def command(*words, **options):
        return " ".join((await asyncio.to_thread(fedeffect, *words, **options)).stdout.split())

    async def lose(fleet, nodes):
        lost, second, operator = nodes[0], nodes[1], fleet.home("operator")
        request, grant = (tmp_path / f"{lost.name}.{kind}" for kind in ("request", "grant"))
        async with Dialler(operator, patience_s=90) as dialler:
            await asyncio.sleep(8)
            lost.kill()
            old = Home(shutil.move(lost.home, tmp_path / "lost"))
            await until(dialler, routes.COORDINATORS, lambda health: health.warnings)
            assert f"Do not restart {second.name}" in await command("status", "--home", operator.path)
            second.kill()

            replace = [*COMMAND, "coordinator", "replace", lost.name, "--home", lost.home]
            lost._process = subprocess.Popen(replace, cwd=tmp_path, process_group=0)
            while not request.exists():
                await asyncio.sleep(0.1)
            await command(
                "network",
                "replace",
                lost.name,
                request,
                "--authority",
                fleet.path / "authority",
                "--out",
                grant,
            )
            await asyncio.sleep(3 * LINGER_S)  # the new machine must outlast a ledger that cannot serve
            second.start()
            await until(dialler, routes.COORDINATORS, lambda health: not (health.sick or health.warnings))
            network = await until(dialler, routes.NETWORK, lambda network: network.revision)
        await asyncio.sleep(5)
        members = await command(
            "network", "members", "--authority", fleet.path / "authority", "--home", operator.path
        )
        assert members.count(" removed ") == 1
        async with aiohttp.ClientSession() as session:
            url = network.coordinator(second.name).url + routes.PING.path
            assert (await session.get(url, ssl=old.client_context())).status == 403

    await recorded(tmp_path, lose)
