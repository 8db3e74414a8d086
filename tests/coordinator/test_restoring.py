"""Which backups a coordinator's home accepts."""

import shutil
import sqlite3
from contextlib import closing
from functools import reduce
from operator import xor

import pytest

from fedeffect import ledger
from fedeffect.coordinator.cluster import home_record
from fedeffect.coordinator.cluster.home_record import ledger_folder, network_name
from fedeffect.identity.addresses import Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.pki import Identity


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
        home_record.restore(backup, home, adopt=False)
    else:
        shutil.copytree(backup, ledger_folder(home))
    async with opened(home) as store:
        assert (await store.get("key"), store.status().network) == (b"value", network_name(home))
