"""Which backups a coordinator's home accepts."""

import asyncio
import shutil
import signal
import sqlite3
import sys
import time
from contextlib import closing
from functools import reduce
from operator import xor
from types import SimpleNamespace

import msgspec
import pytest

from fedeffect import coordinator, ledger
from fedeffect.cli import network as commands
from fedeffect.coordinator.cluster import home_record
from fedeffect.coordinator.cluster.home_record import ledger_folder, network_name
from fedeffect.coordinator.cluster.kept_decisions import HomeDecisions
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.ledger_cache import LedgerCache
from fedeffect.coordinator.state.records import SiteDecision
from fedeffect.identity.addresses import Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.home import Grant, Home, read_toml
from fedeffect.identity.pki import Identity
from fedeffect.wire.decisions import stamped_withdrawal
from tests.ledger.cluster import eventually


def network(folder, size=1):
    replicas = tuple(Replica(f"c{number}", "127.0.0.1") for number in range(size))
    return Authority.create(folder / "authority", Network("same name", replicas))


def machine(authority, folder):
    return authority.enrol(folder, Identity("coordinator", "c0"))


def opened(home):
    return ledger.open_ledger(ledger.LedgerConfig(folder=ledger_folder(home), network=network_name(home)))


@pytest.fixture
def authority(tmp_path):
    return network(tmp_path)


@pytest.fixture
async def backup(authority, tmp_path):
    home_record.found(home := machine(authority, tmp_path / "first"))
    async with opened(home) as store:
        await store.create("key", b"value")
    ledger.back_up(ledger_folder(home), tmp_path / "backup")
    return tmp_path / "backup"


async def restores(backup, home, adopt=False):
    home_record.restore(backup, home, adopt=adopt)
    async with opened(home) as store:
        return await store.get("key") == b"value"


async def test_a_restore_on_a_new_home_keeps_a_replaced_machine_out(authority, backup, tmp_path):
    await asyncio.sleep(1.1)  # certificates are dated in seconds
    successor, request = Home(tmp_path / "successor"), tmp_path / "request"
    request.write_text(successor.request_enrolment(Identity("coordinator", "c0")))
    for grant in ("grant", "unused"):
        words = "c0", request, "--authority", authority.path, "--out", tmp_path / grant
        commands.replace([*map(str, words)], standalone_mode=False)
        await asyncio.sleep(1.1)
    successor.accept(read_toml(tmp_path / "grant", Grant))
    assert await restores(backup, home := machine(authority, tmp_path / "rebuilt"))
    assert not home.network().is_current(Home(tmp_path / "first").credential())
    assert all(home.network().is_current(each.credential()) for each in (successor, home))


async def test_a_new_machine_takes_its_own_networks_backup(authority, backup, tmp_path):
    assert await restores(backup, machine(authority, tmp_path / "replacement"))


@pytest.mark.parametrize(("size", "founded"), [(1, False), (1, True), (3, True)])
async def test_another_networks_backup_is_refused_unless_adopted(backup, tmp_path, size, founded):
    home = machine(network(tmp_path / "other", size), tmp_path / "home")
    if founded:
        home_record.found(home)
        shutil.rmtree(home.data)
    with pytest.raises(ledger.LedgerError, match="another network"):
        home_record.restore(backup, home, adopt=False)
    assert await restores(backup, home, adopt=True)


async def test_a_backup_seeds_a_new_network_of_another_size(backup, tmp_path):
    assert await restores(backup, machine(network(tmp_path / "larger", 3), tmp_path / "home"))


async def test_an_adopted_ledger_takes_its_new_networks_name(authority, backup, tmp_path):
    drill = machine(network(tmp_path / "drill"), tmp_path / "drill-home")
    home_record.restore(backup, drill, adopt=True)
    async with opened(drill) as store:
        assert store.status().network == network_name(drill)
    ledger.back_up(ledger_folder(drill), tmp_path / "drilled")
    with pytest.raises(ledger.LedgerError, match="another network"):
        home_record.restore(tmp_path / "drilled", machine(authority, tmp_path / "home"), adopt=False)


def grown(authority):
    listed = authority.network()
    return listed.revised([*listed.coordinators, Replica("c1", "127.0.0.2"), Replica("c2", "127.0.0.3")], ())


async def test_a_backup_mends_the_list_that_an_old_authority_gave(authority, tmp_path):
    home_record.found(first := machine(authority, tmp_path / "first"))
    async with opened(first) as store:
        await store.create(f"network/{network_name(first)}/000001", msgspec.json.encode(grown(authority)))
    ledger.back_up(ledger_folder(first), tmp_path / "backup")
    home_record.restore(tmp_path / "backup", home := machine(authority, tmp_path / "home"), adopt=False)
    assert home.network() == grown(authority)


def test_an_earlier_grant_keeps_a_later_list_unless_the_authority_is_new(authority, tmp_path):
    machine(authority, tmp_path / "home").learn(grown(authority))
    assert machine(authority, tmp_path / "home").network() == grown(authority)
    assert machine(network(tmp_path / "new"), tmp_path / "home").network().revision == 0


async def test_a_backup_that_is_stopped_leaves_nothing_and_one_that_is_killed_is_swept(backup, tmp_path):
    script = (
        "import os, sys; from fedeffect.ledger import backup;"
        "from fedeffect.cli.coordinator import coordinator;"
        "backup._copy_files = lambda *_: os.kill(os.getpid(), int(sys.argv[1])); coordinator(sys.argv[2:])"
    )
    (backups := tmp_path / "backups").mkdir()
    words = ["backup", "--home", tmp_path / "first", "--out", backups / "monday"]
    for number, is_clean in [(signal.SIGTERM, True), (signal.SIGKILL, False)]:
        process = await asyncio.create_subprocess_exec(sys.executable, "-c", script, str(int(number)), *words)
        assert await process.wait() in (128 + number, -number)
        assert any(backups.iterdir()) != is_clean
    ledger.back_up(tmp_path / "first/data/ledger", backups / "monday")
    assert [*backups.iterdir()] == [backups / "monday"]


async def test_a_slow_backup_keeps_the_files_that_the_coordinator_lets_go_meanwhile(
    authority, tmp_path, monkeypatch
):
    async def tidy():
        await store.release("round")
        return sum([await store.collect() for _ in range(3)])

    def copy_late(*arguments):
        asyncio.run_coroutine_threadsafe(tidy(), loop).result()
        return copy_files(*arguments)

    loop, copy_files = asyncio.get_running_loop(), ledger.backup._copy_files
    monkeypatch.setattr(ledger.backup, "_copy_files", copy_late)
    home_record.found(home := machine(authority, tmp_path / "home"))
    async with opened(home) as store:
        await store.create("round", b"", working_files=[await store.put_file(b"summary")])
        assert await asyncio.to_thread(ledger.back_up, ledger_folder(home), tmp_path / "backup") == 1
        assert await tidy() == 1


@pytest.mark.parametrize("way", ["restored", "in place"])
async def test_a_store_of_format_1_opens(authority, backup, tmp_path, way):
    with closing(sqlite3.connect(backup / "records.db")) as db, db:
        total = reduce(xor, (int.from_bytes(f) for (f,) in db.execute("select fingerprint from record")))
        db.executescript(
            "drop table bucket; drop table mark;"
            "create table mark(sealed, installed, checksum); pragma user_version = 1"
        )
        db.execute("insert into mark values(9, 7, ?)", [(total ^ 9 << 64 ^ 7).to_bytes(16)])
    home = machine(authority, tmp_path / "home")
    if way == "restored":
        home_record.restore(backup, home, adopt=True)
    else:
        shutil.copytree(backup, ledger_folder(home))
    async with opened(home) as store:
        assert (await store.get("key"), store.status().network) == (b"value", network_name(home))


async def test_a_backup_that_names_no_network_is_told_by_its_studies(authority, tmp_path):
    async def nameless_backup(home, name, age_s=0):
        home_record.found(home)
        async with opened(home) as store:
            submitted = records.Submitted(
                owner="ann",
                title=name,
                study=msgspec.Raw(b"{}"),
                dry_run=False,
                participant_list=await store.put_file(
                    records.encode(records.ParticipantList(participants={}))
                ),
                place=0,
                time=time.time() - age_s,
            )
            cache = LedgerCache(store, lambda _: {}, lambda *_: None)
            record = home_record.HomeRecord(home, SimpleNamespace(ledger=store, ledger_cache=cache))
            tasks = [asyncio.create_task(work) for work in (cache.follow(), record.run())]
            await eventually(lambda: asyncio.sleep(0, any(home.path.glob("record/networks/[!.]*"))))
            await store.create(records.STUDIES + "first", records.encode(submitted))
            await eventually(lambda: asyncio.sleep(0, any(home.path.glob("record/firsts/[!.]*"))))
            assert all(task.cancel() for task in tasks)
        ledger.back_up(ledger_folder(home), tmp_path / name, lambda *_: ledger.Origin())
        shutil.rmtree(home.data)
        return tmp_path / name

    ours = await nameless_backup(home := machine(authority, tmp_path / "home"), "ours")
    theirs = await nameless_backup(machine(network(tmp_path / "other"), tmp_path / "staging"), "theirs")
    with pytest.raises(ledger.LedgerError, match="another network"):
        home_record.restore(theirs, home, adopt=False)
    for backup, adopt in [(ours, False), (theirs, True)]:
        home_record.restore(backup, home, adopt=adopt)
        shutil.rmtree(home.data)

    older = await nameless_backup(
        machine(network(tmp_path / "b"), tmp_path / "older-home"), "older", 3 * 86_400
    )
    with pytest.raises(ledger.LedgerError, match="another network"):
        home_record.restore(older, new := machine(authority, tmp_path / "new"), adopt=False)
    with pytest.raises(ledger.LedgerError, match="another network"):
        home_record.restore(theirs, new, adopt=False)
    home_record.restore(ours, new, adopt=True)


async def test_a_new_machine_refuses_another_networks_backup_that_names_none(backup, tmp_path):
    ledger.back_up(backup, tmp_path / "nameless", lambda *_: ledger.Origin())
    with pytest.raises(ledger.LedgerError, match="another network"):
        home_record.restore(
            tmp_path / "nameless", machine(network(tmp_path / "other"), tmp_path / "home"), adopt=False
        )


LEFT = SiteDecision("north", stamped_withdrawal(7))


@pytest.mark.parametrize("is_same", [False, True])
async def test_a_new_network_does_not_inherit_the_withdrawals_of_its_founders_home(
    authority, tmp_path, is_same
):
    coordinator.found((home := machine(authority, tmp_path / "home")).path)
    await HomeDecisions(home).keep([LEFT])
    shutil.rmtree(home.data)
    (home.path / "record" / "networks" / (network_name(home) if is_same else "a pilot's")).touch()
    coordinator.found(home.path)
    assert HomeDecisions(home).read(None) == [LEFT] * is_same


@pytest.mark.parametrize("fate", ["kept", "copied", "damaged"])
async def test_a_home_gives_back_only_the_decisions_that_are_whole(authority, tmp_path, fate):
    home = machine(authority, tmp_path / "home")
    await HomeDecisions(home).keep([LEFT])
    if fate == "copied":
        home = Home(shutil.copytree(home.path, tmp_path / "copy"))
    elif fate == "damaged":
        (file,) = home.path.glob("record/decisions/*.json")
        file.write_bytes(file.read_bytes().replace(b"7", b"8"))
    assert HomeDecisions(home).read(None) == [LEFT] * (fate != "damaged")
