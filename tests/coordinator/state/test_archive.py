"""A coordinator that starts from the archive knows what one that read every study knows."""

import asyncio

from fedeffect.coordinator.state import archive


def test_a_restart_reads_closed_studies_from_the_archive(simulated, monkeypatch):
    monkeypatch.setattr(archive, "STUDIES_A_RECORD", 2)

    @simulated
    async def _(net):
        await net.start({"s1": {"rows": 100}, "s2": {"rows": 100}}, tidy_every_s=5)
        for key in "abcde":
            await net.analyst.until(await net.analyst.submit(key))
        net.sites["s1"].stop()
        pending = await net.analyst.submit("pending")
        await asyncio.sleep(30)
        restarted, other, _ = net.world.machines.values()
        restarted.crash()
        restarted.boot()
        await asyncio.sleep(5)
        ledger_cache = restarted.run.coordinator.components.ledger_cache
        assert len(ledger_cache.archive.ids) == 4
        assert ledger_cache.order == other.run.coordinator.components.ledger_cache.order
        assert list(ledger_cache.active) == [pending]
        listing = await restarted.run.coordinator.studies.list(10, None, None, "published")
        assert len(listing.studies) == 5
