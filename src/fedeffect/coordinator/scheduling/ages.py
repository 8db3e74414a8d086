"""Notes in the ledger how long each study has been open, so that a restart does not begin its wait again.

A calendar may be wrong, and a stage is written only when a round closes. So coordinators note the time that
their own timers have seen pass. A restart loses what had passed since the last note, and never gains any.
"""

import asyncio
from contextlib import suppress

from fedeffect.coordinator.components import Components
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.coordinator.waiting import now
from fedeffect.ledger import Unavailable

# These are judgements, between the time that a restart loses and records that are kept for good.
LOOK_EVERY_S, LEAST_GAP_S = 1.0, 4.0
NOTES_A_WAIT = 10


async def keep_ages(components: Components) -> None:
    started, noted = now(), dict[str, float]()
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        noted = {study: age_s for study, age_s in noted.items() if study in components.ledger_cache.active}
        with suppress(Unavailable):
            await _recall(components, noted)
            for active in list(components.ledger_cache.active.values()):
                age_s, last_s = now() - active.born, max(noted.get(active.id, 0.0), active.stage.age_s)
                # The gaps double with the uptime too, so that frequent restarts cannot hold a study still.
                gap_s = min(
                    age_s / 2, (now() - started) / 2, _wait_s(components, active, last_s) / NOTES_A_WAIT
                )
                if age_s - last_s >= max(gap_s, LEAST_GAP_S) and components.gossip.rank(active.id) == 0:
                    await components.ledger.create(records.age_key(active.id, age_s), b"")
                    noted[active.id] = age_s


async def _recall(components: Components, noted: dict[str, float]) -> None:
    """Reads the notes of the studies that this coordinator has not met before."""
    if components.ledger_cache.active.keys() - noted.keys():
        view = await components.ledger_cache.sync()
        for study, active in components.ledger_cache.active.items():
            if study not in noted:
                noted[study] = records.noted_age_s(view, study)
                active.born = min(active.born, now() - noted[study])


def _wait_s(components: Components, active: ActiveStudy, noted_s: float) -> float:
    """The age that the study is waiting to reach."""
    late_s = components.settings.late_days * 86_400
    return min(active.rule.wait_s, late_s) if noted_s < active.rule.wait_s else late_s
