"""The one way out of a site.

`Gate.release` adds the noise to a summary, checks the message, writes it to the release log, and only then
makes the `Envelope` that the node can send. An answer that fails a check comes out as a refusal, never as a
blanked summary.
"""

import dataclasses
import re
import threading
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from datetime import datetime
from typing import Literal

import msgspec
import numpy as np
from msgspec.structs import replace

from fedeffect.dictionary.usual_codes import without_public_parts
from fedeffect.disclosure.decisions import margins
from fedeffect.disclosure.draft import Draft
from fedeffect.disclosure.noise import Noise
from fedeffect.disclosure.outgoing import outgoing as protected_for_release
from fedeffect.disclosure.sealing.envelopes import Scope, address_sections
from fedeffect.exact.message import Message, canonical_json
from fedeffect.messages.cohort import concept_counts
from fedeffect.messages.protocol import BadSummary, Limits
from fedeffect.messages.request import header_of, question_of
from fedeffect.messages.sections import asked_of
from fedeffect.messages.summaries import check_summary, has_sums, labels_of, summary_bytes
from fedeffect.site.access.approvals import Approvals
from fedeffect.site.access.budget import Budget, is_charged, occasion_of, opened_in
from fedeffect.site.access.more_noise import MoreNoise
from fedeffect.site.access.policy import ROLES, Policy, Release
from fedeffect.site.database import Database
from fedeffect.site.release.log_tail import LogTail
from fedeffect.site.release.outbox import Outbox
from fedeffect.site.release.release_log import Kind, ReleaseLog
from fedeffect.site.tasks.stopwatch import coarse_s
from fedeffect.study.model import Question
from fedeffect.study.roles import selection_of
from fedeffect.wire import api, routes, site_api
from fedeffect.wire.committee import Committee, Parcel
from fedeffect.wire.decisions import REJECTED, Exchange

# The lengths here are judgements, within what the API and the ledger allow.
REASON_LENGTH = 600
_LONGEST_COUNT = 1 << 40
_LEVEL_BYTES_A_COLUMN, _LEVEL_BYTES = 256, 65_536
_PROFILE_BYTES_A_COLUMN = 2000  # a number takes about 1,200, a flag 170, and the pairs up to 60,000 in all
_REGISTRATION_BYTES = 480 << 10  # a coordinator stores it as one record, of at most 512 KiB
_MISSHAPEN = "The summary did not have the fixed shape that the request sets, so the site kept it."
_NUMBER = re.compile(r"\d+")


@dataclass(frozen=True)
class ProposedSummary:
    """A summary that a site proposes to send. `key` names all that it was computed from.

    With no draft, it proposes the summary that passed the gate under this key before.
    """

    task: site_api.Task
    pin: str
    request: Message
    limits: Limits
    key: str
    draft: Draft | None
    computed_s: float = 0.0
    extract: site_api.Extract | None = None
    committee: Committee | None = None
    """Whom it is sealed to, if its limits say that it is."""
    stopgap: str | None = None
    """If the policy seals and the site could not: the `circumstances`."""


@dataclass(frozen=True)
class ProposedRefusal:
    task: site_api.Task
    pin: str | None
    status: Literal["declined", "not_estimable"]
    reason: str
    question: Question | None = None
    cohort_rows: int | None = None
    extract: site_api.Extract | None = None
    decided: tuple[str, Limits, Question] | None = None
    """If the patients decided it: a name for the question on this table, the limits, and what to charge."""


@dataclass(frozen=True)
class Envelope:
    """A call that is in the release log. Sending it again sends the same bytes."""

    kind: Kind
    route: routes.Route
    body: bytes
    note: str
    task: site_api.Task | None = None
    query: Mapping[str, str | None] = field(default_factory=dict)
    computed_s: float | None = None
    policy: Policy | None = None
    """The policy that allowed it, unless it tells nothing of the table."""


Outgoing = (
    ProposedSummary | ProposedRefusal | site_api.Registration | site_api.Poll | site_api.Enquiry | Exchange
)


class Gate:
    def __init__(
        self, site: str, log: ReleaseLog, database: Database, rejected: Callable[[], set[str]] = set
    ) -> None:
        self._site, self.log = site, log
        self._outbox, self._budget = Outbox(database), Budget(database)
        self._approvals, self._writing = Approvals(database, rejected), threading.Lock()
        self._log_tail = LogTail(database)
        self._log_tail.mark_any_gap(log)
        last = log.time_when_opened  # rounded down to a second
        self._budget.note_upgrade(datetime.fromisoformat(last).timestamp() + 1 if last else 0)

    def release(self, outgoing: Outgoing, policy: Policy) -> Envelope:
        """If this raises, as on a full disk, there is nothing to send."""
        if isinstance(outgoing, ProposedSummary):
            outgoing = dataclasses.replace(self._protected(outgoing, policy), extract=outgoing.extract)
        if isinstance(outgoing, ProposedRefusal):
            self.charge(outgoing, policy)
        envelope = self._pack(outgoing, policy)
        if envelope.kind in ("summary", "refusal", "registration"):
            envelope = dataclasses.replace(envelope, policy=policy)
        self._outbox.keep(envelope.body, outgoing.key if isinstance(outgoing, ProposedSummary) else None)
        parcel = (envelope.query.get("parcel") or "").encode()
        if parcel:
            self._outbox.keep(parcel)
        with self._writing:
            self.log.append(
                envelope.kind, envelope.body, envelope.note, envelope.task, envelope.computed_s, parcel
            )
            self._log_tail.note(self.log.head)
        if isinstance(outgoing, ProposedRefusal):
            self._budget.note_answered(outgoing.task.study, is_refusal=True)
        elif isinstance(outgoing, ProposedSummary) and is_charged(outgoing.request):
            self._budget.note_answered(outgoing.task.study, is_refusal=False)
        return envelope

    def charge(self, refusal: ProposedRefusal, policy: Policy) -> None:
        """Also for a refusal that is kept back, since a site's waiting tells as much."""
        if refusal.decided:
            key, _, charged = refusal.decided
            self._budget.charge_refusal(key, refusal.task.owner, charged, policy)

    def still_allows(self, envelope: Envelope, policy: Policy) -> bool:
        """Whether the hospital's present word is the one under which this was packed."""
        if envelope.kind == "summary" and envelope.task and self._approvals.rejects(envelope.task):
            return False
        return envelope.policy in (None, policy)

    def uncharged_estimates(self, received: site_api.Received) -> list[str]:
        return [each.study for each in self._budget.uncharged(received.studies) if each.answer == "estimate"]

    def account_for(self, received: site_api.Received, policy: Policy) -> int:
        """Charge and log those of the site's earlier answers that its record has lost, and count them."""
        self._budget.recover(received.studies, policy)
        with self._writing:
            return self.log.recover(received.answers)

    def _protected(self, answer: ProposedSummary, policy: Policy) -> ProposedSummary | ProposedRefusal:
        """Adds the noise, checks the result and charges the budget. The exact sums go no further
        than this."""
        if answer.draft is None:
            return self._objection(answer, policy) or self._charged_again(answer)
        try:
            sent = protected_for_release(answer.request, self._site, answer.draft, answer.limits)
        except (LookupError, ValueError, ArithmeticError):  # its text may quote the sums
            return ProposedRefusal(answer.task, answer.pin, "declined", _MISSHAPEN)
        answer = dataclasses.replace(answer, draft=dataclasses.replace(answer.draft, summary=sent.summary))
        if refusal := self._objection(answer, policy):
            return refusal
        question = question_of(answer.request)
        self._charged_again(answer)
        noise = MoreNoise(*answer.limits.more_noise)
        if sent.cost and not Noise(answer.limits).is_off:
            self._budget.charge(answer.key, answer.task.owner, question, sent.cost, policy, noise)
        elif header_of(answer.request).step != "profile" and not Noise(answer.limits).is_off:
            for place, section in asked_of(answer.request, self._site).items():  # each counts as a round
                key, family = f"{answer.key} {place}", header_of(section).family
                self._budget.charge_fitting(key, answer.task.owner, question, policy, family, noise)
        return answer

    def _charged_again(self, answer: ProposedSummary) -> ProposedSummary:
        if occasion := occasion_of(answer.task, answer.request, answer.limits):
            self._budget.charge_again(answer.key, answer.task.owner, occasion)
        return answer

    def _objection(self, answer: ProposedSummary, policy: Policy) -> ProposedRefusal | None:
        question = question_of(answer.request)
        reason = REJECTED if self._approvals.rejects(answer.task) else policy.denial(question)
        if answer.draft and not reason:
            reason = broken_limit(answer.draft, policy.release) or self._wrong_shape(answer, answer.draft)
        return ProposedRefusal(answer.task, answer.pin, "declined", reason, question) if reason else None

    def _wrong_shape(self, answer: ProposedSummary, draft: Draft) -> str | None:
        try:
            check_summary(answer.request, self._site, draft.summary)
            if len(draft.summary.encode()) == summary_bytes(answer.request, self._site):
                return None
        except BadSummary:
            pass  # its message may quote the summary
        return _MISSHAPEN

    def _parcel(self, answer: ProposedSummary, summary: Message) -> Parcel:
        committee = answer.committee
        assert committee is not None
        round = opened_in(answer.task, answer.request)
        scope = Scope(answer.task.study, answer.task.request, committee.era, round)
        labels = labels_of(answer.request, self._site, summary)
        return Parcel(committee.digest, address_sections(scope, labels, answer.limits.secret, committee.keys))

    def _pack(self, outgoing: Outgoing, policy: Policy) -> Envelope:
        match outgoing:
            case ProposedSummary(task=task, draft=draft):
                body = draft.summary.encode() if draft else self._outbox.answer(outgoing.key)
                if body is None:
                    raise FileNotFoundError("the stored answer was dropped")
                computed_s = coarse_s(outgoing.computed_s)
                query = {**_source(outgoing), "computed_s": f"{computed_s:.8f}"[:10]}  # always of one length
                if outgoing.limits.seals and has_sums(outgoing.request):
                    query["parcel"] = self._parcel(outgoing, Message.decode(body)).encode()
                if outgoing.stopgap:
                    query["stopgap"] = outgoing.stopgap
                return Envelope("summary", routes.SUMMARY, body, task.step, task, query, computed_s)
            case ProposedRefusal(task=task, cohort_rows=rows):
                reason = _safe_reason(outgoing, self._site, policy.release)
                # These rows count against the share of patients covered, so noise or rounding only adds.
                if rows and outgoing.decided and outgoing.question:
                    about = "refusal", selection_of(outgoing.question)
                    rows += int(margins(1, outgoing.decided[1], rows, *about)[0])
                elif rows:
                    rows = -_coarse(-rows, policy.release)
                refusal = site_api.Refusal(status=outgoing.status, reason=reason, cohort_rows=rows)
                body = _padded(refusal, replace(refusal, cohort_rows=_LONGEST_COUNT))
                return Envelope("refusal", routes.REFUSE, body, reason, task, _source(outgoing))
            case site_api.Registration():
                offer = _offer(outgoing, policy)
                note = f"about {offer.rows} rows, {len(offer.columns)} columns"
                return Envelope("registration", routes.REGISTER, _padded_offer(offer), note)
            case site_api.Poll():
                note = f"{len(outgoing.activity)} tasks in hand" + f"; stuck: {outgoing.trouble}" * bool(
                    outgoing.trouble
                )
                activity = tuple(replace(a, computed_s=coarse_s(a.computed_s)) for a in outgoing.activity)
                body = msgspec.json.encode(replace(outgoing, activity=activity))
                return Envelope("poll", routes.POLL, body, note)
            case site_api.Enquiry():
                note = "asked what the network holds from this site"
                return Envelope("poll", routes.ENQUIRE, msgspec.json.encode(outgoing), note)
            case Exchange(entries=entries):
                kinds = sorted({"rejection" if entry.is_rejection else entry.kind for entry in entries})
                kind: Kind = "withdrawal" if entries and entries[0].kind == "withdrawal" else "poll"
                note = "compared its log of decisions" + f", and sent: {', '.join(kinds)}" * bool(kinds)
                body = msgspec.json.encode(outgoing)  # padded, as signatures vary in length
                return Envelope(kind, routes.DECISIONS, body + b" " * (-len(body) % 1024), note)


def _source(answer: ProposedSummary | ProposedRefusal) -> dict[str, str | None]:
    """Which table an answer is from."""
    extract = answer.extract or site_api.Extract()
    return {"pin": answer.pin, "table": extract.table, "extract_date": extract.date}


def broken_limit(draft: Draft, release: Release) -> str | None:
    """Why the draft breaks a release limit, if it does. It never says which cell is small."""
    for counts in map(np.asarray, draft.cells.values()):
        if not np.all((counts == 0) | (counts >= release.min_cell)):
            return f"A sum would have covered fewer than {release.min_cell} patients."
    if any(part.entries * release.rows_per_entry > part.behind for part in draft.parts):
        return "The summary would have held too many numbers for the rows behind it."
    return None


def _safe_reason(refusal: ProposedRefusal, site: str, release: Release) -> str:
    """The reason, unless it holds a number that neither the analyst wrote nor the policy sets."""
    public = f"0 1 {release.min_cell} {canonical_json(refusal.question).decode()}"
    if set(_NUMBER.findall(without_public_parts(refusal.reason, site))) <= set(_NUMBER.findall(public)):
        return refusal.reason[:REASON_LENGTH]
    return "The site cannot contribute, for a reason that it may not release."


def _offer(registration: site_api.Registration, policy: Policy) -> site_api.Registration:
    """The registration, cut to what the policy allows. A column that no study may use is not even named."""
    columns = tuple(
        replace(column, roles=None if roles == ROLES else roles)
        for column in registration.columns
        if (roles := policy.columns.roles(column.name))
    )
    rows = max(_coarse(registration.rows, policy.release), min(registration.rows, 1))
    profile = {name: each for name, each in registration.profile.items() if policy.columns.roles(name)}
    paired = registration.pairs.indicators if registration.pairs else ()
    pairs = (
        registration.pairs if all("cohort" in policy.columns.roles(each.column) for each in paired) else None
    )
    most_rows = _coarse(registration.rows, policy.release) + policy.release.min_cell - 1
    offer = replace(
        registration, rows=rows, most_rows=most_rows, columns=columns, profile=profile, pairs=pairs
    )
    return _with_allowed_readings(offer, policy)


def _with_allowed_readings(offer: site_api.Registration, policy: Policy) -> site_api.Registration:
    """A hospital may say why it lacks any column. The identifier's name stays at the site."""
    guesses = tuple(
        replace(each, value=None) if each.setting == "identifier" else each
        for each in offer.guesses
        if each.column is None or offer.concepts is not None or policy.columns.roles(each.column)
    )
    if not offer.declared:
        return replace(offer, guesses=guesses)
    columns = offer.declared.columns.items()
    allowed = {name: each for name, each in columns if each.is_lacking or policy.columns.roles(name)}
    return replace(offer, guesses=guesses, declared=replace(offer.declared, columns=allowed))


def _coarse(count: int, release: Release) -> int:
    """Rounded down, so that subtracting an exact cohort size does not count the few who were left out."""
    return count - count % release.min_cell


def _padded_offer(offer: site_api.Registration) -> bytes:
    """The registration as JSON whose length does not depend on the rows.

    More rows make more levels common enough to name, so levels get a fixed room, or go unnamed. The standing
    profile has a fixed room too, which its shortest entries fill first, and its pairs last.
    """
    if offer.concepts is not None:
        longest = replace(offer, rows=_LONGEST_COUNT, most_rows=_LONGEST_COUNT, concepts=None)
        return _padded(offer, longest, concept_counts.ROOM_BYTES)
    profile, pairs, offer = offer.profile, offer.pairs, replace(offer, profile={}, pairs=None)
    bare = replace(offer, columns=tuple(replace(c, levels=(), complete=False) for c in offer.columns))
    room = min(_LEVEL_BYTES_A_COLUMN * len(offer.columns), _LEVEL_BYTES)
    fits = len(msgspec.json.encode(offer)) <= len(msgspec.json.encode(bare)) + room
    longest_columns = tuple(replace(column, kind="number") for column in bare.columns)
    longest = replace(bare, rows=_LONGEST_COUNT, most_rows=_LONGEST_COUNT, columns=longest_columns)
    left = max(_REGISTRATION_BYTES - room - len(msgspec.json.encode(longest)), 0)
    profile_room = min(_PROFILE_BYTES_A_COLUMN * (len(offer.columns) + 8), left)
    sizes = sorted((len(msgspec.json.encode({name: each})), name) for name, each in profile.items())
    ends = np.cumsum([size for size, _ in sizes])
    kept = {name: profile[name] for _, name in sizes[: np.count_nonzero(ends <= profile_room)]}
    if len(msgspec.json.encode([kept, pairs])) > profile_room:
        pairs = None
    return _padded(replace(offer if fits else bare, profile=kept, pairs=pairs), longest, room + profile_room)


def _padded(message: api.Wire, longest: api.Wire, room: int = 0) -> bytes:
    """JSON whose length does not depend on the rows."""
    return msgspec.json.encode(message).ljust(len(msgspec.json.encode(longest)) + room)
