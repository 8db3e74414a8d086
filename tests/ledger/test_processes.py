"""Real processes, sockets and disks: kill -9, pauses, and old, empty, full and damaged disks."""

import asyncio
import hashlib
import os
import resource
import ssl
from collections import defaultdict
from contextlib import suppress

import aiohttp
import pytest

from fedeffect.ledger import Unavailable, back_up, restore
from fedeffect.ledger.network import tls_context
from tests.ledger.cluster import all_serving, eventually, issue_credentials, running


@pytest.fixture
async def nodes(tmp_path):
    async with running(tmp_path, 3) as started:
        yield started
    for log in tmp_path.glob("r?.log"):
        assert "Traceback" not in log.read_text()


async def test_racing_writers_agree_and_every_replica_reads_the_winner(nodes):
    for key in map(str, range(20)):
        winners = await asyncio.gather(*(n.retry("create", key, n.config.name.encode()) for n in nodes))
        assert len({*winners, *[await node.retry("get", key) for node in nodes]}) == 1


@pytest.mark.parametrize("disk", ["intact", "old", "empty", "corrupt"])
async def test_a_write_survives_one_of_its_two_holders_losing_it(nodes, disk):
    """The schedule in which a store that trusts its disks, as Raft does, loses an acknowledged write."""
    a, b, c = nodes
    await a.publish("early")
    a.pause()
    old = a.copy_disk()
    a.resume()
    b.kill()
    digest = await a.publish("acknowledged")
    a.kill()
    c.kill()
    if disk == "corrupt":
        for path in a.folder.glob("records.db*"):
            path.write_bytes(path.read_bytes().replace(b"acknowledged", b"acknowledgeD"))
    elif disk != "intact":
        a.replace_disk(old if disk == "old" else None)
    a.start()
    b.start()
    await a.waits_because("a restarted disk may be old; waiting for r2")
    for node in (a, b):
        with pytest.raises(Unavailable):
            await node.call("get", "acknowledged")

    c.start()
    for node in nodes:
        await node.retry("ready")
        assert node.file(digest).exists()
    c.kill()
    assert await a.retry("get", "acknowledged") == digest.encode()
    assert await b.retry("create", "acknowledged", b"another") == digest.encode()


async def test_kills_in_mid_write_never_change_what_a_client_was_told(nodes):
    """Writers race on every replica, so each kill lands before some acknowledgements and after others."""
    told = defaultdict(set)

    async def write(node):
        while True:
            key, value = str(len(told)), os.urandom(100)
            with suppress(Unavailable):
                winner = await node.call("create", key, value, [await node.call("put_file", value)])
                told[key].add(winner)
            await asyncio.sleep(0.01)

    async def more_writes():
        target = len(told) + 5

        async def reached():
            return len(told) >= target

        await eventually(reached)

    writers = [asyncio.create_task(write(node)) for node in nodes]
    for victims in (nodes[:1], nodes[1:2], nodes):
        await more_writes()
        victims[0].replace_disk()
        for node in victims:
            node.kill()
        for node in victims:
            node.start()
        await all_serving(nodes)
    await more_writes()
    assert all(writer.cancel() for writer in writers)
    for node in nodes:
        stored = dict(await node.retry("scan", ""))
        assert {key: {stored.get(key)} for key in told} == told
        for key in told:
            assert await node.retry("read_file", hashlib.sha256(stored[key]).hexdigest()) == stored[key]


async def test_each_replica_in_turn_is_replaced_by_a_blank_machine(nodes):
    digests = {}
    for i, node in enumerate(nodes):
        digests[f"before {i}"] = await node.publish(f"before {i}")
        node.replace_disk()
        digests[f"during {i}"] = await nodes[i - 1].publish(f"during {i}")
        node.start()
        await node.retry("ready")
        assert all(node.file(digest).exists() for digest in digests.values())
        await all_serving(nodes)
    assert {key: value.decode() for key, value in await nodes[0].retry("scan", "")} == digests


async def test_a_large_file_is_streamed_to_the_others(nodes):
    content = os.urandom(9 << 20)
    digest = await nodes[0].retry("put_file", content)
    await nodes[1].retry("create", "large", b"", [digest])
    nodes[0].replace_disk()
    assert await nodes[2].retry("read_file", digest) == content


async def test_a_paused_replica_wakes_to_no_stale_answer(nodes):
    for i, sleeper in enumerate(nodes):
        assert await sleeper.retry("get", str(i)) is None
        sleeper.pause()
        await nodes[i - 1].retry("create", str(i), b"while it slept")
        read = asyncio.create_task(sleeper.retry("get", str(i)))
        await asyncio.sleep(0.05)
        sleeper.resume()
        assert await read == b"while it slept"


async def test_a_cut_off_replica_is_unavailable_even_for_what_it_holds(nodes):
    await nodes[0].publish("held")
    for node in nodes[1:]:
        node.pause()
    for call in (("get", "held"), ("create", "new", b"")):
        with pytest.raises(Unavailable, match="Unavailable"):
            await nodes[0].call(*call)
    await nodes[0].waits_because("no majority")
    nodes[1].resume()
    assert await nodes[0].retry("get", "held")


async def test_emptied_disks_never_start_afresh_and_a_backup_restores_them(nodes, tmp_path):
    digest = await nodes[0].publish("kept")
    await nodes[0].retry("get", "kept")
    assert back_up(nodes[0].folder, tmp_path / "backup") == 1
    for node in nodes:
        node.replace_disk()
    for node in nodes:
        node.start()
    await nodes[0].waits_because("data folders are empty")
    with pytest.raises(Unavailable):
        await nodes[0].call("create", "kept", b"afresh")

    for node in nodes[:2]:
        node.replace_disk()
        restore(tmp_path / "backup", node.folder)
        node.start()
    assert await nodes[2].retry("get", "kept") == digest.encode()
    assert await nodes[2].retry("read_file", digest) == b"kept" * 1000


async def test_a_damaged_file_is_repaired_when_read_and_when_not(nodes):
    digest = await nodes[0].publish("file")

    async def everywhere():
        return all(n.file(digest).exists() and n.file(digest).read_bytes() == b"file" * 1000 for n in nodes)

    await eventually(everywhere)
    for node in nodes[:2]:
        node.file(digest).write_bytes(b"rot")
    assert await nodes[0].retry("read_file", digest) == b"file" * 1000
    nodes[1].kill()
    nodes[1].start()
    await eventually(everywhere)


async def test_full_disks_refuse_writes_until_space_returns(nodes):
    """A limit on file size makes each write fail, as a full disk does."""
    await nodes[0].publish("before")
    for node in nodes:
        await node.retry("get", "before")

    def limit(node, size):
        resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    limit(nodes[2], 2000)
    await nodes[0].publish("one full")
    await nodes[1].retry("get", "one full")
    for node in nodes[:2]:
        limit(node, 2000)
    with pytest.raises(Unavailable, match="DiskFull"):
        await nodes[0].call("put_file", bytes(5000))
    with pytest.raises(Unavailable):
        await nodes[0].call("create", "refused", b"x")
    assert await nodes[0].retry("get", "one full")
    for node in nodes:
        limit(node, resource.RLIM_INFINITY)
    await nodes[2].publish("after")
    assert await nodes[2].retry("get", "one full")


async def test_five_replicas_survive_an_old_and_an_empty_disk_together(tmp_path):
    async with running(tmp_path, 5) as nodes:
        nodes[0].pause()
        old = nodes[0].copy_disk()
        nodes[0].resume()
        for node in nodes[3:]:
            node.kill()
        digest = await nodes[1].publish("on three")
        nodes[0].replace_disk(old)
        nodes[1].replace_disk()
        for node in (*nodes[:2], *nodes[3:]):
            node.start()
        await all_serving(nodes)
        nodes[2].kill()
        assert await nodes[4].retry("get", "on three") == digest.encode()
        assert await nodes[0].retry("read_file", digest)


async def test_a_replica_whose_folder_is_taken_away_acknowledges_nothing_until_it_is_back(nodes):
    await nodes[0].publish("before")
    nodes[2].pause()
    away = nodes[0].folder.rename(nodes[0].folder.with_suffix(".away"))
    with pytest.raises(Unavailable):
        await nodes[1].call("create", "on one disk", b"")
    await nodes[0].waits_because("data folder has gone")
    nodes[2].resume()
    await nodes[1].publish("without it")
    away.rename(nodes[0].folder)
    assert await nodes[0].retry("get", "without it")


async def test_the_port_refuses_a_certificate_from_another_authority(nodes, tmp_path):
    await nodes[0].publish("up")
    config = nodes[0].config
    stranger = issue_credentials(tmp_path / "other", ["r1"])["r1"]
    own, foreign = (tls_context(each, ssl.PROTOCOL_TLS_CLIENT) for each in (config.credentials, stranger))
    peer = config.peers[0]

    async def knock(port, context):
        context.check_hostname = False
        context.verify_mode = ssl.CERT_NONE  # so that only the server can refuse
        async with nodes[0].session.get(f"https://127.0.0.1:{port}/version", ssl=context) as reply:
            return reply.status

    assert await knock(peer.port, own) == 404
    with pytest.raises((aiohttp.ClientError, ssl.SSLError)):
        await knock(peer.port, foreign)
