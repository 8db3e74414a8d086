"""Changes of coordinators that come just as an epoch begins."""

import asyncio
from dataclasses import replace

import pytest

from fedeffect import ledger
from fedeffect.coordinator.cluster import address_book, home_record
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.settings import Settings
from fedeffect.identity.addresses import Replica
from fedeffect.wire import network_api
from tests.coordinator.test_restoring import machine, network


@pytest.mark.parametrize("gets_its_vote", [False, True])
async def test_a_newcomer_that_is_called_off_keeps_its_address_until_it_can_get_no_vote(
    tmp_path, monkeypatch, gets_its_vote
):
    async def redirect(config):
        dialled[:] = [peer.name for peer in config.peers]

    home_record.found(home := machine(network(tmp_path), tmp_path / "home"))
    monkeypatch.setattr(address_book, "LINGER_S", 600)
    alone, dialled = home.network().coordinators, []
    home.learn(home.network().revised([*alone, Replica("c1", "127.0.0.2")], ["c0"]))
    async with ledger.open_ledger(
        ledger.LedgerConfig(folder=home_record.ledger_folder(home), name="c0")
    ) as store:
        monkeypatch.setattr(store, "redirect", redirect)
        book = address_book.AddressBook(home, Settings(), store)
        await book.change(network_api.Change(revision=1, coordinators=alone))
        for _ in range(2):
            await book.latest()
        assert (dialled, book.lingering()) == (["c0", "c1"], {"c1"})

        monkeypatch.setattr(address_book, "LINGER_S", 0)
        await book._retire(["c0", "c1"] if gets_its_vote else ["c0"])
        assert (dialled, book.lingering()) == (["c0", "c1"] if gets_its_vote else ["c0"], set())


@pytest.mark.parametrize("is_heard", [False, True])
async def test_a_change_waits_for_a_new_epochs_heartbeats_and_is_refused_without_them(
    tmp_path, monkeypatch, is_heard
):
    def unheard():
        if is_heard:
            asyncio.get_running_loop().call_soon(setattr, store, "status", status)
        return replace(status(), serving=())

    home_record.found(home := machine(network(tmp_path), tmp_path / "home"))
    monkeypatch.setattr(address_book, "HEARTBEATS_S", 600 if is_heard else 0.2)
    home.learn(
        home.network().revised([*(alone := home.network().coordinators), Replica("c1", "127.0.0.2")], ["c0"])
    )
    async with ledger.open_ledger(
        ledger.LedgerConfig(folder=home_record.ledger_folder(home), name="c0")
    ) as store:
        monkeypatch.setattr(store, "redirect", lambda _: asyncio.sleep(0))
        book, status = address_book.AddressBook(home, Settings(), store), store.status
        before = await book.latest()
        store.status = unheard
        change = book.change(network_api.Change(revision=1, coordinators=alone))
        if is_heard:
            assert (await change).coordinators == alone
        else:
            with pytest.raises(Denied, match="most of those who would remain are not serving"):
                await change
        assert ((await book.latest()).coordinators == before.coordinators) != is_heard
