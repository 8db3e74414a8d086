"""The ledger's interface, on one replica."""

import asyncio
import hashlib
import os
import shutil
import sqlite3
from contextlib import closing

import pytest

from fedeffect.ledger import (
    LedgerConfig,
    LedgerError,
    MissingFile,
    Unavailable,
    back_up,
    initialise,
    open_ledger,
    restore,
)
from fedeffect.ledger.files import FileFolder
from tests.ledger.cluster import eventually


@pytest.fixture
def config(tmp_path):
    initialise(tmp_path / "ledger")
    return LedgerConfig(folder=tmp_path / "ledger")


@pytest.fixture
async def ledger(config):
    async with open_ledger(config) as opened:
        yield opened


async def refusal(config):
    with pytest.raises(LedgerError) as caught:
        async with open_ledger(config):
            pass
    return str(caught.value)


async def test_the_first_value_wins_for_ever(config):
    async with open_ledger(config) as ledger:
        (winner,) = set(await asyncio.gather(*(ledger.create("key", bytes([i])) for i in range(50))))
    async with open_ledger(config) as ledger:
        assert await ledger.create("key", b"later") == await ledger.get("key") == winner
        assert await ledger.get("other") is None


async def test_a_view_is_a_snapshot_that_pages_both_ways(ledger):
    for key in ("a", "s/1", "s/2", "s/3", "s/é", "t"):
        await ledger.create(key, key.encode())
    view = await ledger.view()
    waiting = asyncio.create_task(ledger.view_after(view.position))
    await ledger.create("s/4", b"")
    await ledger.release("a")

    assert (view.count("s/"), view.keys("s/"), view.get("s/4")) == (4, ["s/1", "s/2", "s/3", "s/é"], None)
    assert view.scan("s/", after="s/1", limit=2) == [("s/2", b"s/2"), ("s/3", b"s/3")]
    assert [key for key, _ in view.scan("s/", after="s/3", reverse=True)] == ["s/2", "s/1"]
    assert [key for key, _ in view.scan("s/", after="a")] == view.keys("s/")
    assert (await waiting).added_since(view.position) == ["s/4"]
    assert (await ledger.view()).added_since(0) == ["a", "s/1", "s/2", "s/3", "s/é", "t", "s/4"]
    assert (await ledger.view()).count("") == 7


async def test_a_file_streams_in_and_a_broken_stream_leaves_nothing(ledger, config):
    async def chunks(fail):
        for i in range(40):
            yield bytes([i]) * 100_000
        if fail:
            raise ConnectionResetError

    with pytest.raises(ConnectionResetError):
        await ledger.put_file(chunks(fail=True))
    digest = await ledger.put_file(chunks(fail=False))
    assert hashlib.sha256(await ledger.read_file(digest)).hexdigest() == digest
    assert list(config.folder.glob("files/?/*")) == [await ledger.file_path(digest)]


async def test_a_file_and_its_name_are_synced_before_a_record_names_it(ledger, monkeypatch):
    await ledger.create("first", b"", [await ledger.put_file(b"first")])
    synced, fsync = [], os.fsync
    monkeypatch.setattr(os, "fsync", lambda fd: (synced.append(os.fstat(fd).st_ino), fsync(fd)))
    digest = await ledger.put_file(b"summary")
    await ledger.create("key", b"", [digest])
    path = await ledger.file_path(digest)
    assert synced == [path.stat().st_ino, path.parent.stat().st_ino]


async def test_no_record_names_a_missing_or_damaged_file(ledger):
    digest = await ledger.put_file(b"summary")
    (await ledger.file_path(digest)).write_bytes(b"summarx")
    with pytest.raises(MissingFile):
        await ledger.create("key", b"", [digest])
    assert await ledger.get("key") is None
    await ledger.put_file(b"summary")
    await ledger.create("key", b"", [digest])


async def test_collection_drops_only_what_nothing_needs(config):
    names = ("estimate", "working", "shared", "open round", "stray", "named late")
    async with open_ledger(config) as ledger:
        file = {name: await ledger.put_file(name.encode()) for name in names}
        await ledger.create("fit", b"", [file["estimate"]], [file["working"], file["shared"]])
        await ledger.create("other fit", b"", [], [file["shared"]])
    async with open_ledger(config) as ledger:
        keep = [file["open round"]]
        assert await ledger.collect(keep) == 0
        await ledger.create("late", b"", [file["named late"]])
        assert await ledger.collect(keep) == 1
        await ledger.release("fit")
        assert [await ledger.collect(keep) for _ in range(3)] == [0, 1, 0]
    left = {path.name for path in config.folder.glob("files/?/*")}
    assert {name for name in names if file[name] not in left} == {"stray", "working"}


async def test_collection_counts_a_stray_once_however_slowly_the_shelves_are_read(config, monkeypatch):
    async with open_ledger(config) as ledger:
        stray = await ledger.put_file(b"stray")
    listed, finish = [], asyncio.Event()

    async def slowly(self, shelf, real=FileFolder.shelf):
        if stray in (found := await real(self, shelf)):
            listed.append(shelf)
            await (asyncio.sleep(0.5) if len(listed) == 1 else finish.wait())
        return found

    monkeypatch.setattr(FileFolder, "shelf", slowly)
    async with open_ledger(config) as ledger:
        assert await ledger.collect([]) == 0
        while len(listed) < 2:  # until the scrubber has listed it too
            await asyncio.sleep(0.01)
        assert await ledger.collect([]) == 1
        finish.set()
        await asyncio.sleep(0.1)
        assert [await ledger.collect([]) for _ in range(2)] == [0, 0]


@pytest.mark.parametrize(
    "arguments", [("", b""), ("\x01key", b""), ("k" * 513, b""), ("k", bytes(1 << 20)), ("k", b"", ["../x"])]
)
async def test_a_malformed_record_is_refused(ledger, arguments):
    with pytest.raises(ValueError, match=r"key|value|SHA-256"):
        await ledger.create(*arguments)


async def test_an_emptied_or_damaged_folder_never_starts_afresh(config):
    async with open_ledger(config) as ledger:
        await ledger.create("key", b"precious")
        assert "another coordinator" in await refusal(config)
    with pytest.raises(LedgerError, match="already holds"):
        initialise(config.folder)
    records = config.folder / "records.db"
    records.write_bytes(records.read_bytes().replace(b"precious", b"specious"))
    assert "damaged" in await refusal(config)
    shutil.rmtree(config.folder)
    assert "holds no ledger" in await refusal(config)


@pytest.mark.parametrize("damage", ["update record set body = x'00'", "delete from record"])
async def test_a_large_store_is_inspected_before_it_serves(config, damage):
    async with open_ledger(config) as ledger:
        await ledger.create("damaged", b"")
        await ledger.create("sound", b"")
    with closing(sqlite3.connect(config.folder / "records.db")) as db, db:
        db.execute(f"{damage} where key = 'damaged'")
        db.execute("update record set position = 10000000 where key = 'sound'")
    assert "damaged" in await refusal(config)


async def test_a_running_store_is_inspected_again(config, monkeypatch):
    monkeypatch.setattr("fedeffect.ledger.inspection.EVERY_S", 0.1)
    async with open_ledger(config) as ledger:
        await ledger.create("lost", b"")
        await ledger.create("sound", b"")
        with closing(sqlite3.connect(config.folder / "records.db")) as db, db:
            db.execute("delete from record where key = 'lost'")
        await eventually(lambda: asyncio.sleep(0, not ledger.status().serving))
        with pytest.raises(Unavailable, match="damaged"):
            await ledger.get("sound")
    assert "damaged" in await refusal(config)


async def test_a_store_whose_log_has_lost_commits_is_damaged(config, tmp_path):
    async with open_ledger(config) as ledger:
        for key in range(20):
            await ledger.create(str(key), b"")
        killed, intact = (shutil.copytree(config.folder, tmp_path / name) for name in ("killed", "intact"))
    content = bytearray((log := killed / "records.db-wal").read_bytes())
    content[len(content) // 2] ^= 1
    log.write_bytes(content)
    assert "damaged" in await refusal(LedgerConfig(folder=killed))
    with pytest.raises(LedgerError, match="damaged"):
        back_up(killed, tmp_path / "backup")
    async with open_ledger(LedgerConfig(folder=intact)) as ledger:
        assert len(await ledger.scan("")) == 20


@pytest.mark.parametrize(("place", "bit"), [(-1, 1), (-1, 64), (0, 1), (0, 2), (6, 1)])
@pytest.mark.parametrize("read", ["get", "scan", "keys"])
async def test_a_changed_key_in_an_index_hides_no_record(config, place, bit, read):
    keys = [f"study/{number:03d}/x" for number in range(0, 400, 2)]
    async with open_ledger(config) as ledger:
        await asyncio.gather(*(ledger.create(key, b"kept") for key in keys))
    async with open_ledger(config) as ledger:
        content, key = bytearray((path := config.folder / "records.db").read_bytes()), keys[77]
        for page in (start for start in range(0, len(content), 4096) if content[start] in (2, 10)):
            if (at := content.find(key.encode(), page, page + 4096)) >= 0:
                content[at + place % len(key)] ^= bit
        path.write_bytes(content)
        ledger.store.rows.db.execute("pragma shrink_memory")
        view = await ledger.view()
        with pytest.raises(Unavailable, match="damaged"):
            getattr(view, read)(key)
        assert "damaged" in ledger.status().waiting_for


async def test_a_later_backup_copies_only_new_and_damaged_files_and_stands_alone(ledger, config, tmp_path):
    monday, tuesday = tmp_path / "monday", tmp_path / "tuesday"
    digests = {content: await ledger.put_file(content) for content in (b"old", b"rotten", b"new")}
    await ledger.create("first", b"", [digests[b"old"], digests[b"rotten"]])
    back_up(config.folder, monday)
    next(monday.rglob(digests[b"rotten"])).write_bytes(b"rot")
    await ledger.create("second", b"", [digests[b"new"]])
    for wrong in (config.folder, monday / "files"):
        with pytest.raises(LedgerError, match="is not a backup"):
            back_up(config.folder, tuesday, since=wrong)
    assert back_up(config.folder, tuesday, since=monday) == 3
    assert [next(tuesday.rglob(digest)).stat().st_nlink for digest in digests.values()] == [2, 1, 1]
    shutil.rmtree(monday)
    restore(tuesday, tmp_path / "new")
    async with open_ledger(LedgerConfig(folder=tmp_path / "new")) as restored:
        assert [await restored.read_file(digest) for digest in digests.values()] == list(digests)


async def test_a_backup_of_a_running_ledger_restores_and_a_damaged_one_is_refused(ledger, config, tmp_path):
    digest = await ledger.put_file(b"summary")
    await ledger.create("key", b"value", [digest])
    assert back_up(config.folder, tmp_path / "backup") == 1
    assert {folder.stat().st_mode & 0o777 for folder in (config.folder, tmp_path / "backup")} == {0o700}
    with pytest.raises(LedgerError, match="running"):
        restore(tmp_path / "backup", config.folder)
    restore(tmp_path / "backup", tmp_path / "new")
    with pytest.raises(LedgerError, match="not empty"):
        restore(tmp_path / "backup", tmp_path / "new")
    async with open_ledger(LedgerConfig(folder=tmp_path / "new")) as restored:
        assert (await restored.get("key"), await restored.read_file(digest)) == (b"value", b"summary")

    next((tmp_path / "backup").rglob(digest)).write_bytes(b"rot")
    with pytest.raises(LedgerError, match="damaged"):
        restore(tmp_path / "backup", tmp_path / "newer")
    assert not any((tmp_path / "newer").iterdir())


async def test_a_backup_goes_through_a_link_to_an_empty_folder(ledger, config, tmp_path):
    (tmp_path / "elsewhere").mkdir()
    (tmp_path / "link").symlink_to(tmp_path / "elsewhere")
    back_up(config.folder, tmp_path / "link")
    assert (tmp_path / "elsewhere" / "records.db").exists()


async def test_a_backup_waits_for_a_file_that_its_replica_is_still_fetching(ledger, config, tmp_path):
    await ledger.create("key", b"", [digest := await ledger.put_file(b"summary")])
    path = await ledger.file_path(digest)
    asyncio.get_running_loop().call_later(1, path.rename(tmp_path / "on its way").rename, path)
    assert await asyncio.to_thread(back_up, config.folder, tmp_path / "backup") == 1


async def test_a_backup_to_the_top_of_a_disk_is_refused_before_it_is_made(
    ledger, config, tmp_path, monkeypatch
):
    (disk := tmp_path / "usb").mkdir()
    monkeypatch.setattr(os.path, "ismount", lambda path: path == disk)
    with pytest.raises(LedgerError, match="folder inside"):
        back_up(config.folder, disk)
    assert back_up(config.folder, disk / "monday") == 0
