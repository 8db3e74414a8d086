"""A coordinator with a new disk copies the envelopes of published studies. All times here are virtual."""

import asyncio

from fedeffect.coordinator.state.answer_log import FileAnswerLog
from fedeffect.coordinator.state.answer_store import AnswerEntry, RoundKey
from fedeffect.coordinator.state.records import Answer
from tests.coordinator.test_sealed_rounds import SOME, batches, start, version


def test_new_disks_in_turn_leave_a_study_able_to_drop_a_site_and_add_another(simulated):
    @simulated
    async def _(net):
        await start(net)
        net.sites["s4"].stop()
        await version(net, study := await net.analyst.submit("key", coverage=SOME), 1)
        await asyncio.sleep(2)
        for name, machine in net.world.machines.items():
            machine.crash()
            net.notebooks[name].entries.clear()
            net.notebooks[name].shelves.clear()
            machine.boot()
            await net.world.all_serving(10)
            await asyncio.sleep(1)
        await net.analyst.call(lambda c: c.sites.decisions.remove("s3"), 5)
        net.sites["s4"].start()
        await net.analyst.until(study, lambda status: status.closed)
        assert await batches(net, study) == [("s1 s2 s4", 2)]


async def test_copied_entries_are_kept_on_the_shelf_alone_and_go_with_it(tmp_path):
    log, entry = FileAnswerLog(tmp_path / "answers"), AnswerEntry(RoundKey("s", 4, "r"), "a", Answer("hash"))
    await log.add_to_shelf([entry])
    assert (await log.shelved(entry.round), await log.shelved_studies(), [*log.read()]) == (
        [entry],
        ["s"],
        [],
    )
    log.clear_shelf("s")
    assert await log.shelved(entry.round) == []
    log.close()
