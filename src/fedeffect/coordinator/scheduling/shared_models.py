"""A study of a series takes the shared models straight from the study of its `fit_cohort`.

It could run that study's rounds again. But a round that closed without one straggler would give other models,
and every site would have to fit them afresh.
"""

from collections.abc import Mapping

import msgspec

from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.coordinator.state.records import ParticipantList, Participants, Stage
from fedeffect.ledger import Ledger
from fedeffect.wire.api import PROTOCOL


def awaits_models(active: ActiveStudy, others: Mapping[str, ActiveStudy]) -> bool:
    """Whether the wider study is getting on with its planning. If it only waits, this one's rule may not."""
    wider = others.get(active.submitted.wider or "")
    return wider is not None and wider.has_place and not (wider.stage.round and wider.stage.round.final)


async def wider_stage(ledger: Ledger, active: ActiveStudy, participants: Participants) -> Stage | None:
    """The wider study's stage, if it has reached Score on the same sites' tables, and its request is kept."""
    if (study := active.submitted.wider) is None:
        return None
    _, stage = records.latest_stage(
        await ledger.view_of(f"{records.STAGES}{study}/"), study, active.submitted
    )
    is_kept = stage.format == PROTOCOL and stage.state in ("pending", "published")
    if not (is_kept and stage.round and stage.round.final):
        return None
    listed = await ledger.read_file(stage.participant_list)
    planned = msgspec.json.decode(listed, type=ParticipantList).participants
    if planned.keys() != participants.keys():
        return None
    for site, theirs in planned.items():
        mine = participants[site]
        refusal = mine.answer.refusal if mine.answer else None
        is_declined = refusal is not None and refusal.status == "declined"
        if theirs.pin and (is_declined or (mine.pin and mine.table != theirs.table)):
            return None
    return stage
