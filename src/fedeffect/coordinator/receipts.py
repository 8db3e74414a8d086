"""What the network holds from one site, so that a site which has lost part of its record can account for it.

Every round's roll is kept for good, and names each site's answer. So nothing more is stored for this.
"""

import asyncio
from bisect import bisect_left
from itertools import pairwise

from fedeffect.coordinator import records
from fedeffect.coordinator.archive import Line
from fedeffect.coordinator.mirror import Mirror
from fedeffect.coordinator.records import Answer, Round
from fedeffect.ledger import View
from fedeffect.wire import api

PAGE = 200


def is_finished(mirror: Mirror, site: str, study: str) -> bool:
    """Whether the study will never ask the site for more."""
    if (live := mirror.live.get(study)) is not None:
        return site not in live.seats or (live.published and live.seats[site].answer is not None)
    return study not in mirror.lines or mirror.lines[study].closed


def horizon(mirror: Mirror, site: str) -> str | None:
    """The oldest study that may yet ask the site for more, or else the newest of all."""
    studies = [*mirror.pending, *(study for study, live in mirror.live.items() if site in live.silent)]
    lines = [mirror.lines[study] for study in studies] + mirror.order[-1:]
    return min(lines, key=lambda line: line.place).id if lines else None


async def received_from(mirror: Mirror, site: str, since: str | None) -> api.Received:
    """From the study `since` on, or from the first if the ledger has no such study."""
    view = await mirror.sync()
    first = mirror.lines[since].place if since and since in mirror.lines else 0
    start = bisect_left(mirror.order, first, key=lambda line: line.place)
    lines = mirror.order[start : start + PAGE + 1]
    found = await asyncio.gather(*(_in_study(mirror, view, site, line) for line in lines[:PAGE]))
    answers = tuple(answer for each in found for answer in each)
    return api.Received(answers=answers, next=lines[PAGE].id if len(lines) > PAGE else None)


async def _in_study(mirror: Mirror, view: View, site: str, line: Line) -> list[api.ReceivedAnswer]:
    found: list[tuple[Round, Answer | None]] = []
    stages = [records.decode_stage(value) for _, value in view.scan(f"{records.STAGES}{line.id}/")]
    for opening, closing in pairwise(stages):
        if opening.round and closing.roll != opening.roll:
            seat = (await mirror.seats(closing.roll)).get(site)
            found.append((opening.round, seat.answer if seat else None))
    if (live := await mirror.current(line.id)) and live.stage.round:
        found.append((live.stage.round, live.answers.get(site)))
    sent: dict[tuple[int, str | None], api.ReceivedAnswer] = {}
    for round, answer in found:
        if answer and (answer.summary or answer.pin):  # any other may be the coordinators' own stand-in
            sent[round.number, answer.summary] = api.ReceivedAnswer(
                study=line.id,
                round=round.number,
                analyst=line.owner,
                summary=answer.summary,
                note=answer.refusal.reason if answer.refusal else round.step,
            )
    return list(sent.values())
