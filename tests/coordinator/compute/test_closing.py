"""A Score round in real workers, which read its answers ahead and hold them."""

from contextlib import closing

import pytest

from fedeffect.combining.totals import own
from fedeffect.coordinator.compute import jobs
from fedeffect.coordinator.compute.interface import Extent
from fedeffect.coordinator.compute.pool import ProcessPool
from fedeffect.coordinator.compute.workers import Workers
from fedeffect.coordinator.state import packs
from fedeffect.coordinator.state.records import Round
from fedeffect.exact.message import sha256
from fedeffect.ledger import LedgerConfig, MissingFile, initialise, open_ledger
from fedeffect.local import inprocess
from tests.worlds.networks import synthetic


@pytest.fixture(scope="module")
def run():
    study, tables, _ = synthetic("demo", 0.05)
    return inprocess.run_study(study, tables)


def test_answers_that_were_read_ahead_are_not_read_again_and_give_the_same_estimate(
    run, tmp_path, monkeypatch
):
    def stored(message):
        (path := tmp_path / sha256(message.encode())).write_bytes(message.encode())
        return path

    monkeypatch.setattr(jobs, "_held", {})
    request, opening, expected = stored(run.request), stored(run.opening), run.estimate.encode()
    paths = {
        site: Extent(path := stored(each), path.name, 0, 1 << 20) for site, each in run.summaries.items()
    }
    for site in reversed(paths):
        jobs.read_ahead(request, {site: paths[site]})
        paths[site].path.unlink()
    monkeypatch.delattr(own, "_reading")
    for _ in ("first", "late"):
        assert jobs.estimate(request, paths, opening, ()) == expected


async def test_a_segment_that_a_worker_finds_damaged_is_asked_for_again(run, tmp_path):
    contents = {site: summary.encode() for site, summary in run.summaries.items()}
    summaries = {site: sha256(content) for site, content in contents.items()}
    initialise(tmp_path / "ledger")
    async with open_ledger(LedgerConfig(folder=tmp_path / "ledger")) as ledger:
        content, slices = await packs.put_pack(ledger, {sha256(each): each for each in contents.values()})
        packs.located.set(slices)
        round = Round(1, "score", await ledger.put_file(run.request.encode()), "", None, final=True)
        opening = await ledger.put_file(run.opening.encode())
        (await ledger.file_path(sha256(content))).write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
        with closing(ProcessPool(1)) as pool:
            with pytest.raises(MissingFile) as lost:
                await Workers(ledger, pool).combine(round, summaries, (), opening)
            assert [*lost.value.digests] == [sha256(content)]
            await ledger.put_file(content)
            assert await Workers(ledger, pool).combine(round, summaries, (), opening) == run.estimate.encode()
