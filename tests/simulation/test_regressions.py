"""What the random schedules once found, scripted so that a change of timing cannot hide it again."""

import asyncio

import pytest

from fedeffect.ledger.epoch import next_number
from fedeffect.ledger.membership import Membership
from tests.simulation.ledger_scenarios import Clients, eventually
from tests.simulation.loop import now
from tests.simulation.world import simulate


def test_an_earlier_denial_does_not_answer_a_later_search_for_a_file():
    async def scenario(world):
        world.boot_all()
        await world.all_serving(5)
        a, b, c = world.machines.values()
        digest = await c.run.files.put(b"summary")
        content = c.files.pop(digest)
        b.paused_until = now() + 0.5
        earlier = asyncio.create_task(a.run.ledger.copies.download([digest], ["c", "b"]))
        await asyncio.sleep(0.1)
        c.files[digest] = content
        assert await a.run.ledger.read_file(digest) == b"summary"
        assert await earlier == {digest: {"a", "b", "c"}}

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("seed", range(4))
def test_a_witness_that_hangs_between_the_two_rounds_delays_nobody(monkeypatch, seed):
    async def scenario(world):
        clients, confirm, hung_at = Clients(world), Membership._confirm, []
        world.boot_all()
        await world.all_serving(5)

        def hang_one_first(membership, epoch, witnesses, choose):
            if not hung_at:
                hung_at.append(now())
                victim = next(name for name in witnesses if name not in (membership._mesh.name, "e"))
                world.machines[victim].paused_until = now() + 10
            return confirm(membership, epoch, witnesses, choose)

        monkeypatch.setattr(Membership, "_confirm", hang_one_first)
        world.machines["e"].crash()
        world.machines["e"].boot()
        while not hung_at:
            await asyncio.sleep(0.01)
        await eventually(world, world.machines["e"], clients.read, 5)
        assert now() - hung_at[0] < 0.5

    simulate(scenario, seed, sizes=(5,))


def test_rival_proposers_never_share_a_number():
    numbers = {rank: {next_number(sealed, rank, 5) for sealed in range(50)} for rank in range(5)}
    assert sum(map(len, numbers.values())) == len(set().union(*numbers.values()))
    assert all(next_number(sealed, 0, 5) > sealed for sealed in range(50))


def test_a_proposer_that_is_stuck_half_way_is_overtaken():
    async def scenario(world):
        clients, (a, _, c, d, e) = Clients(world), world.machines.values()
        world.boot_all()
        await world.all_serving(5)
        world.network.held.update({("Seal", "a", name): 30 for name in "de"})
        a.disk_s = 30
        e.crash()
        e.boot()
        while c.run.ledger.status().serving:
            await asyncio.sleep(0.01)
        began = now()
        await eventually(world, d, clients.read, 5)
        assert now() - began < 1

    simulate(scenario, 0, sizes=(5,))


@pytest.mark.parametrize("seed", range(6))
def test_proposers_do_not_overtake_each_other_for_ever_when_everything_is_slow(seed):
    async def scenario(world):
        clients, world.network.mean_s = Clients(world), 0.1
        for machine in world.machines.values():
            machine.disk_s = 1
        world.boot_all()
        await world.all_serving(15)
        (machine := world.pick()).crash()
        machine.boot()
        await world.all_serving(15)
        await eventually(world, machine, clients.create, 15)

    simulate(scenario, seed, sizes=(3, 5))


def test_a_paused_peer_holds_up_a_download_only_until_it_falls_silent():
    async def scenario(world):
        world.boot_all()
        await world.all_serving(5)
        a, b, c = world.machines.values()
        digest = await c.run.files.put(b"summary")
        b.paused_until, began = now() + 10, now()
        await a.run.ledger.copies.download([digest], ["b", "c"])
        assert now() - began < 1.5

    simulate(scenario, 0, sizes=(3,))
