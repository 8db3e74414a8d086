"""What the network holds from one site, so that a site which has lost part of its record can account for it.

A list of every round's answers is kept for good.
"""

import asyncio
from itertools import pairwise

import msgspec

from fedeffect.coordinator.scheduling.rounds import standing_answers
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.archive import ArchiveEntry
from fedeffect.coordinator.state.ledger_cache import FIRST, LedgerCache
from fedeffect.coordinator.state.records import Answer, Round
from fedeffect.ledger import View
from fedeffect.wire import site_api

PAGE = 200  # studies in one reply, by judgement


def is_finished(ledger_cache: LedgerCache, site: str, study: str) -> bool:
    """Whether the study has no more to ask of the site, unless it is planned again."""
    if late := ledger_cache.late.get(study):
        return site not in late.absent
    if active := ledger_cache.active.get(study):
        return site not in active.participants
    return study not in ledger_cache.lines or ledger_cache.lines[study].closed


async def received_from(ledger_cache: LedgerCache, site: str, since: str | None) -> site_api.Received:
    """The site's answers from the study `since` on, or from the first if the ledger has no such study."""
    view = await ledger_cache.sync()
    first = FIRST
    if since and (value := view.get(records.STUDIES + since)):
        first = records.decode_submitted(value).place, since[:-1]  # just before it
    lines = ledger_cache.beyond(first, PAGE + 1)
    found = await asyncio.gather(*(_in_study(ledger_cache, view, site, line) for line in lines[:PAGE]))
    answers = tuple(answer for each in found for answer in each)
    studies = tuple(filter(None, (_answered(view, each) for each in found)))
    return site_api.Received(
        answers=answers, studies=studies, next=lines[PAGE].id if len(lines) > PAGE else None
    )


def _answered(view: View, answers: list[site_api.ReceivedAnswer]) -> site_api.AnsweredStudy | None:
    """The study of these answers, unless they served only to plan it."""
    if not answers or (value := view.get(records.STUDIES + answers[0].study)) is None:
        return None
    submitted = records.decode_submitted(value)
    is_refused = not any(
        answer.summary and (submitted.dry_run or answer.note == "score") for answer in answers
    )
    if is_refused and all(answer.summary for answer in answers):
        return None
    return site_api.AnsweredStudy(
        study=answers[0].study,
        analyst=submitted.owner,
        definition=msgspec.json.decode(submitted.study),
        submitted=submitted.time,
        answer="refusal" if is_refused else "dry_run" if submitted.dry_run else "estimate",
    )


async def _in_study(
    ledger_cache: LedgerCache, view: View, site: str, line: ArchiveEntry
) -> list[site_api.ReceivedAnswer]:
    found: list[tuple[Round, Answer | None]] = []
    stages = [stage.working for stage in records.stages_of(view, line.id)]
    carried: set[tuple[int, str | None]] = set()  # rounds, and the earlier answers that they opened with
    for stage in stages:
        if stage.round and stage.replanned and stage.state == "pending":
            listed = await ledger_cache.participants(stage.participant_list)
            if standing := standing_answers(stage, listed).get(site):
                carried.add((stage.round.number, standing.summary))
    for opening, closing in pairwise(stages):
        if opening.round and (counted := closing.counted_since(opening)):
            participant = (await ledger_cache.participants(counted, line.id)).get(site)
            found.append((opening.round, participant.answer if participant else None))
    if (active := await ledger_cache.current(line.id)) and active.stage.round:
        found.append((active.stage.round, active.answers.get(site)))
    sent: dict[tuple[int, str | None], site_api.ReceivedAnswer] = {}
    for round, answer in found:
        if answer is None or (round.number, answer.summary) in carried:
            continue
        if answer.summary or answer.pin:  # any other may be the coordinators' own stand-in
            sent[round.number, answer.summary] = site_api.ReceivedAnswer(
                study=line.id,
                round=round.number,
                analyst=line.owner,
                summary=answer.summary,
                note=answer.refusal.reason if answer.refusal else round.step,
            )
    return list(sent.values())
