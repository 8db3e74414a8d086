"""A view of a few keys is as fresh and as durable as a whole one, and waits for no other key's write."""

import asyncio

import pytest

from fedeffect.ledger.term import Term
from tests.simulation.catalogue import run_schedule
from tests.simulation.ledger_scenarios import Clients
from tests.simulation.loop import now
from tests.simulation.world import Violation, simulate


@pytest.fixture
def partial_reads(monkeypatch):
    async def read(clients, run):
        prefix = clients.random.choice([*clients._keys[-3:], "contested"])
        expected = [key for key in clients.history.known if key.startswith(prefix)]
        clients.history.check_fresh(expected, dict((await run.ledger.view_of(prefix)).scan("")))

    monkeypatch.setattr(Clients, "read", read)


@pytest.mark.parametrize("scenario", ["storm", "lost-race"])
@pytest.mark.parametrize("seed", range(8))
def test_partial_views_keep_the_promises(partial_reads, scenario, seed):
    assert run_schedule(scenario, seed)["writes"] > 0


def test_the_checker_notices_a_survey_that_asks_nobody(partial_reads, monkeypatch):
    monkeypatch.setattr(Term, "_tail_of", lambda *_: asyncio.sleep(0, []))
    with pytest.raises(Violation, match="fresh"):
        for seed in range(300):
            run_schedule("storm", seed)


def test_only_a_reader_of_the_key_being_written_waits_for_a_slow_disk():
    async def scenario(world):
        world.boot_all()
        await world.all_serving(5)
        writer, reader, _ = world.machines.values()
        await writer.run.ledger.create("old", b"1")
        await reader.run.ledger.view()
        reader.disk_s = 1.5
        await writer.run.ledger.create("new", b"2")
        began = now()
        assert (await reader.run.ledger.view_of("old")).get("old") == b"1"
        assert now() - began < 0.1
        assert (await reader.run.ledger.view_of("new")).get("new") == b"2"

    simulate(scenario, 0, sizes=(3,))
