"""One coordinator's fault, or one analyst's study, ends no study and stops no other. Times are virtual."""

import asyncio
import errno

import msgspec
import pytest

from fedeffect.coordinator import node
from fedeffect.coordinator.cluster import gossip
from fedeffect.coordinator.compute.interface import WorkersKeepDying
from fedeffect.coordinator.state.ledger_cache import LedgerCache
from fedeffect.coordinator.state.roster import Roster
from fedeffect.ledger import LedgerError, Unavailable
from fedeffect.ledger.folder import locked
from fedeffect.ledger.membership import Membership
from fedeffect.ledger.shortages import is_memory_shortage
from fedeffect.wire import site_api
from tests.coordinator.toy import ToyCompute
from tests.simulation.loop import now

SITES = {"s1": {"rows": 100}, "s2": {"rows": 100}}
LENIENT = {"min_patient_share": 0.3, "wait_s": 0}


def failing(error):
    async def fail(*_):
        raise error

    return fail


def test_a_coordinator_without_workers_is_named_and_the_others_do_its_work(simulated):
    @simulated
    async def _(net):
        await net.start(SITES)
        victim, other, _ = net.world.machines.values()
        for machine in net.world.machines.values():  # or a skewed clock would be named too
            machine.run.coordinator.gossip.health_monitor._calendar = lambda: 1e9 + now()
        victim.run.compute.fault = "it cannot start a worker process"
        victim.run.compute.next = victim.run.compute.combine = failing(Unavailable("no worker"))
        for key in "abcdef":
            assert (await net.analyst.until(await net.analyst.submit(key), within_s=5)).state == "published"
        assert (await other.run.coordinator.network.health()).sick == {victim.name: victim.run.compute.fault}
        with pytest.raises(Unavailable, match="cannot start a worker"):
            await victim.run.coordinator.network.health()


def fail_at_first(monkeypatch, owner, name, error):
    real, errors = getattr(owner, name), [error] * 3  # one for each coordinator

    def call(*arguments):
        if errors:
            raise errors.pop()
        return real(*arguments)

    monkeypatch.setattr(owner, name, call)
    return errors


@pytest.mark.parametrize(
    ("owner", "name", "error"),
    [
        (LedgerCache, "participants", RuntimeError("can't start new thread")),
        (Roster, "keep_ready", OSError(24, "Too many open files")),
        (Membership, "_watch", MemoryError()),
    ],
)
def test_a_passing_shortage_leaves_every_coordinator_serving(simulated, monkeypatch, owner, name, error):
    errors = fail_at_first(monkeypatch, owner, name, error)

    @simulated
    async def _(net):
        await net.start(SITES)
        runs = [machine.run for machine in net.world.machines.values()]
        study = await net.analyst.submit("k")
        await asyncio.sleep(10)
        assert not errors
        for run in runs:
            await run.coordinator.components.ledger_cache.current(study)


def test_a_retry_that_keeps_failing_shows_its_cause_until_it_gets_through(simulated):
    @simulated
    async def _(net):
        await net.start(SITES)
        runs = [machine.run for machine in net.world.machines.values()]
        for run in runs:
            run.compute.combine = failing(Unavailable("no descriptors"))
        study = await net.analyst.submit("k")
        await asyncio.sleep(20)
        assert "no descriptors" in (await net.analyst.status(study)).progress.stuck
        assert "no descriptors" in str((await runs[0].coordinator.network.coordinators()).sick)
        del runs[1].compute.combine
        assert (await net.analyst.until(study, within_s=5)).state == "published"
        await asyncio.sleep(2)
        assert "no descriptors" not in str((await runs[0].coordinator.network.coordinators()).sick)


def test_dying_workers_do_not_close_a_published_study(simulated):
    @simulated(replicas=1)
    async def _(net):
        await net.start(SITES)
        net.sites["s2"].stop()
        await net.analyst.until(study := await net.analyst.submit("k", coverage=LENIENT))
        (machine,) = net.world.machines.values()
        machine.run.compute.combine = failing(WorkersKeepDying("they die"))
        net.sites["s2"].start()
        await asyncio.sleep(30)
        assert not (await net.analyst.status(study)).closed
        del machine.run.compute.combine
        await net.analyst.until(study, lambda status: status.versions == 2)


def test_a_slow_bound_holds_up_no_other_study(simulated, monkeypatch):
    async def aside(self, analyst, work):
        if "bounding" in getattr(work, "__qualname__", "") and analyst == "ann":
            await asyncio.sleep(1000)
        return work()

    monkeypatch.setattr(ToyCompute, "aside", aside)

    @simulated
    async def _(net):
        await net.start(SITES)
        net.sites["s2"].stop()
        slow, net.analyst.name = await net.analyst.submit("slow", coverage=LENIENT), "bob"
        quick = await net.analyst.submit("quick", coverage=LENIENT)
        assert (await net.analyst.until(quick, within_s=60)).state == "published"
        assert (await net.analyst.status(slow)).state == "pending"


def test_a_restarted_peer_gets_the_open_answers_in_pages(simulated, monkeypatch):
    sizes, news = [], gossip.Gossip.news

    async def measured(self, ask):
        sizes.append(len(msgspec.json.encode((reply := await news(self, ask)).entries)))
        return reply

    monkeypatch.setattr(gossip.Gossip, "news", measured)
    monkeypatch.setattr(gossip, "NEWS_BYTES", 2000, raising=False)

    @simulated
    async def _(net):
        refusal = site_api.Refusal(status="declined", reason="x" * 1000, cohort_rows=11)
        await net.start({"big": {"rows": 10_000}, "small": {"rows": 100, "refusal": refusal}})
        net.sites["big"].stop()
        for key in range(10):
            await net.analyst.submit(str(key))
        await asyncio.sleep(30)
        victim = next(iter(net.world.machines.values()))
        victim.crash()
        net.notebooks[victim.name].entries.clear()
        victim.boot()
        await asyncio.sleep(10)
        assert victim.run.coordinator.components.answer_store.position == 10
        assert max(sizes) < 4000


async def test_a_coordinator_whose_follower_runs_out_of_memory_starts_afresh(monkeypatch):
    runs = []

    async def run(_home, _me, _settings, stop):
        runs.append(stop)
        if len(runs) == 1:
            raise ExceptionGroup("a loop failed", [MemoryError()])
        stop.set()

    monkeypatch.setattr(node, "_run", run)
    await node._until_signalled(None, None, None)
    assert len(runs) == 2


async def test_a_coordinator_that_cannot_start_afresh_for_want_of_threads_tries_again(monkeypatch):
    errors = [ValueError("a bug"), OSError(errno.EAGAIN, "out of threads"), MemoryError()]

    async def run(*_):
        raise errors.pop()

    monkeypatch.setattr(node, "_run", run)
    monkeypatch.setattr(node, "RETRY_S", 0)
    with pytest.raises(ValueError, match="a bug"):
        await node._until_signalled(None, None, None)
    assert not errors


def test_a_folder_that_another_coordinator_holds_is_no_shortage(tmp_path):
    with locked(tmp_path), pytest.raises(LedgerError) as caught, locked(tmp_path):
        pass
    assert not is_memory_shortage(caught.value)
