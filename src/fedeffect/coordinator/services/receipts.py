"""What the network holds from one site, so that a site which has lost part of its record can account for it.

A list of every round's answers is kept for good.
"""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from itertools import pairwise

import msgspec
from msgspec.structs import asdict, replace

from fedeffect.coordinator.scheduling import rounds
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.answer_store import AnswerStore, RoundKey
from fedeffect.coordinator.state.archive import ArchiveEntry, Turn
from fedeffect.coordinator.state.ledger_cache import FIRST, LedgerCache
from fedeffect.coordinator.state.packs import read_packed
from fedeffect.coordinator.state.records import Answer, Round
from fedeffect.disclosure.cost import noise_and_cost
from fedeffect.exact.message import Message
from fedeffect.ledger import Ledger, MissingFile, Unavailable, View
from fedeffect.messages.methods import METHOD
from fedeffect.messages.request import header_of
from fedeffect.messages.sealed import is_sealed
from fedeffect.wire import site_api
from fedeffect.wire.decisions import SITS_OUT

PAGE = 200  # studies in one reply, by judgement
_STAND_INS = rounds.WITHDRAWN, rounds.BAD_ENVELOPES.reason, rounds.BAD_SUMS.reason
"""No site sends these refusals. The answer that one replaced still counts for the privacy budget."""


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
        first = _just_before(since, value)
    lines = ledger_cache.beyond(first, PAGE + 1)
    sent = await asyncio.gather(*(_in_study(ledger_cache, view, site, line) for line in lines[:PAGE]))
    found = [[answer for _, answer in each] for each in sent]
    answers = tuple(answer for each in found for answer in each if answer.note not in _STAND_INS)
    studies = tuple(filter(None, (_answered(view, each) for each in found)))
    return site_api.Received(
        answers=answers, studies=studies, next=lines[PAGE].id if len(lines) > PAGE else None
    )


async def with_costs(
    ledger: Ledger, ledger_cache: LedgerCache, answer_store: AnswerStore, site: str, studies: Iterable[str]
) -> site_api.Received:
    """These studies, each with what the site's last Score summary cost its privacy budget."""
    view, found = await ledger_cache.sync(), []
    for study in studies:
        if (value := view.get(records.STUDIES + study)) is None:
            continue
        (line,) = ledger_cache.beyond(_just_before(study, value), 1)
        sent = await _in_study(ledger_cache, view, site, line)
        scores = [(round, each.summary) for round, each in sent if each.summary and round.step == "score"]
        if scores and (answered := _answered(view, [each for _, each in sent])):
            round, summary = scores[-1]
            packs = {pack for stage in records.stages_of(view, study) for pack in stage.packs}
            entry = answer_store.entries(RoundKey(study, round.number, round.request)).get(site)
            if entry and entry.slice and entry.summary == summary:  # the segment of an open round
                packs = {entry.slice.pack}
            with suppress(MissingFile, Unavailable, ValueError, LookupError):  # it is then charged the most
                files = await ledger.read_file(round.request), await read_packed(ledger, packs, summary)
                found.append(await asyncio.to_thread(_with_cost, answered, *files))
    return site_api.Received(studies=tuple(found))


def _with_cost(study: site_api.AnsweredStudy, request: bytes, summary: bytes) -> site_api.AnsweredStudy:
    asked, sent = Message.decode(request), Message.decode(summary)
    if header_of(asked).method != METHOD:
        raise ValueError("its sums had another layout")
    _, cost = noise_and_cost(asked, sent, seals=is_sealed(sent))
    return replace(study, cost=asdict(cost), more_noise=tuple(sent.arrays["more_noise"].tolist()))


def _just_before(study: str, submitted: bytes) -> Turn:
    return records.decode_submitted(submitted).place, study[:-1]


def _answered(view: View, answers: list[site_api.ReceivedAnswer]) -> site_api.AnsweredStudy | None:
    """The study of these answers, unless they served only to plan it. Sitting out is not charged either."""
    if not answers or (value := view.get(records.STUDIES + answers[0].study)) is None:
        return None
    submitted = records.decode_submitted(value)
    is_refused = not any(
        answer.summary and (submitted.dry_run or answer.note == "score") for answer in answers
    )
    if is_refused and all(answer.summary or answer.note == SITS_OUT for answer in answers):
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
) -> list[tuple[Round, site_api.ReceivedAnswer]]:
    found: list[tuple[Round, Answer | None]] = []
    stages = [stage.working for stage in records.stages_of(view, line.id)]
    for opening, closing in pairwise(stages):
        if opening.round and (counted := closing.counted_since(opening)):
            participant = (await ledger_cache.participants(counted, line.id)).get(site)
            found.append((opening.round, participant.answer if participant else None))
    if (active := await ledger_cache.current(line.id)) and active.stage.round:
        found.append((active.stage.round, active.answers.get(site)))
    sent: dict[object, tuple[Round, site_api.ReceivedAnswer]] = {}
    for round, answer in found:
        if answer and (answer.summary or answer.pin):  # any other may be the coordinators' own stand-in
            answer = answer.sent or answer
            received = site_api.ReceivedAnswer(
                study=line.id,
                round=round.number,
                analyst=line.owner,
                summary=answer.summary,
                note=answer.refusal.reason if answer.refusal else round.step,
            )
            # An answer to Score may stand for a later Score round too, and was still sent once.
            key = None if round.final else round.number, received.summary, received.note
            sent.setdefault(key, (round, received))
    return list(sent.values())
