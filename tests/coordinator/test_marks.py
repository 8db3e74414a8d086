"""A mark shows the loss of any record that came before it, for as long as that is missing."""

import asyncio
import shutil
from contextlib import asynccontextmanager, nullcontext

import pytest

from fedeffect import ledger
from fedeffect.coordinator.cluster import home_record
from fedeffect.coordinator.cluster.marks import Marks
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.editions import EDITIONS
from fedeffect.coordinator.state.ledger_cache import LedgerCache
from fedeffect.wire.decisions import Decision
from tests.coordinator.test_eras import eras
from tests.coordinator.test_restoring import machine, network, opened
from tests.ledger.cluster import eventually

KEY = records.EXPORTS + "study/nonce"
ENTRY = Decision(kind="machine", name="standby")
DECISION = records.SiteDecision("county", ENTRY).key, records.encode(ENTRY)


@asynccontextmanager
async def running(home):
    async with opened(home) as store:
        following = asyncio.create_task((cache := LedgerCache(store, lambda _: {}, lambda *_: None)).follow())
        await eventually(lambda: asyncio.sleep(0, cache.loaded))
        marks = Marks(store, cache, eras(home), home_record.list_prefix(home))

        async def call(mark=None):
            await cache.sync()
            await marks.check(mark)
            return marks.latest()

        yield store, call
        following.cancel()


async def gone_back(tmp_path, written):
    """A home whose data folder is from before these records, and a mark from after them."""
    home_record.found(home := machine(network(tmp_path), tmp_path / "home"))
    async with running(home) as (store, call):
        await call()
        shutil.copytree(home.data, tmp_path / "old")
        for key, value in written.items():
            await store.create(key, value)
        mark = await call()
    home.data.rename(tmp_path / "latest")
    (tmp_path / "old").rename(home.data)
    return home, mark


@pytest.mark.parametrize("restarts", [False, True])
async def test_an_old_disk_that_reported_a_loss_serves_once_it_has_caught_up(tmp_path, restarts):
    home, mark = await gone_back(tmp_path, dict([DECISION]))
    async with running(home) as (store, call):
        for shown in (mark, None):
            with pytest.raises(ledger.Unavailable, match="lost records"):
                await call(shown)
        if not restarts:
            await store.create(*DECISION)
            assert await call(mark) == mark
            return
    async with running(home) as (store, call):
        with pytest.raises(ledger.Unavailable, match="lost records"):
            await call()
        assert not await store.scan("marks/first/found/")
        await store.create(*DECISION)
        assert await call(mark) == mark
        assert len(await store.scan("marks/first/found/")) == 1


async def test_an_old_disks_report_of_a_loss_does_not_stop_the_latest_disk(tmp_path):
    home, mark = await gone_back(tmp_path, {KEY: b"line"})
    for shown in (mark, None):
        async with running(home) as (store, call):
            with pytest.raises(ledger.Unavailable, match="lost records"):
                await call(shown)
            (report,) = await store.scan("marks/first/lost/")
    shutil.rmtree(home.data)
    (tmp_path / "latest").rename(home.data)
    async with running(home) as (store, call):
        await store.create(*report)
        assert await call(mark) == mark


@pytest.mark.parametrize("lost", [KEY, EDITIONS + "000001", "of-a-new-kind/1"])
@pytest.mark.parametrize("last", [DECISION, (KEY + "2", b"line")], ids=["decision", "export"])
async def test_a_loss_shows_though_the_last_write_is_made_again_and_others_follow(tmp_path, lost, last):
    home, mark = await gone_back(tmp_path, dict([(lost, b"line"), last]))
    async with running(home) as (store, call):
        await call()
        for record in (last, (KEY + "3", b"line"), (KEY + "4", b"line")):
            await store.create(*record)
        with pytest.raises(ledger.Unavailable, match="lost records"):
            await call(mark)


async def test_a_loss_shows_though_the_marks_replica_got_an_old_record_last(tmp_path):
    """One that is refilled gets them in the order of their hashes."""
    home, mark = await gone_back(tmp_path, {KEY + "-late": b"line", KEY + "-early": b"line"})
    async with opened(home) as store:
        await store.create(KEY + "-early", b"line")
    async with running(home) as (_, call):
        with pytest.raises(ledger.Unavailable, match="lost records"):
            await call(mark)


async def test_every_mark_of_a_sound_history_holds_after_any_number_of_starts(tmp_path):
    home_record.found(home := machine(network(tmp_path), tmp_path / "home"))
    marks = []
    for writes in (1, 0, 2, 0, 0, 1):
        async with running(home) as (store, call):
            for _ in range(writes):
                await store.create(f"{KEY}{len(marks)}", b"line")
                marks.append(await call())
            assert {await call(mark) for mark in marks} == {marks[-1]}
    assert len({*marks}) == 4


async def test_an_era_gets_no_notice_until_its_restore_has_raised_its_doubts(tmp_path):
    home, _ = await gone_back(tmp_path, {})
    shutil.rmtree(home.data)
    home_record.restore(tmp_path / "latest/ledger", home, adopt=False)
    async with running(home) as (store, call):
        with pytest.raises(ledger.Unavailable, match="not over"):
            await call()
        assert await store.get(f"marks/{store.era}/notice") is None


@pytest.mark.parametrize("has_lost_more", [False, True])
async def test_a_list_that_a_home_writes_again_makes_up_only_for_a_lost_list(tmp_path, has_lost_more):
    home_record.found(home := machine(network(tmp_path), tmp_path / "home"))
    async with running(home) as (store, call):
        await call()
        await store.create(KEY, b"line")
    shutil.copytree(home.data, tmp_path / "old")
    async with running(home) as (store, call):
        await store.create(KEY + "2" * has_lost_more, b"line")
        await store.create(home_record.list_prefix(home) + "000001", b"first")
        mark = await call()
    shutil.rmtree(home.data)
    (tmp_path / "old").rename(home.data)

    async with running(home) as (store, call):
        with pytest.raises(ledger.Unavailable, match="lost records"):
            await call(mark)
        await store.create(home_record.list_prefix(home) + "000002", b"second")
        with pytest.raises(ledger.Unavailable) if has_lost_more else nullcontext():
            await call(mark)
