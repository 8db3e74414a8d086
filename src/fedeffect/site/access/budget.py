"""Each analyst's privacy budget: how far their recent studies may single out any one patient.

Noise hides a patient in one study, but many studies aimed at that patient average it away. A study that
would pass the budget waits for the hospital's approval. Every analyst can read the others' results, so
there is a larger budget for them all together. A site that has lost its record of spending rebuilds it from
the network's list of the studies that it answered.
"""

import time
from collections import Counter
from collections.abc import Callable, Hashable, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import lru_cache
from typing import NamedTuple, Protocol, runtime_checkable

import msgspec
from msgspec.structs import replace

from fedeffect.disclosure.cost import DRY_RUN, PLANNING, Cost, charged, expected_cost
from fedeffect.disclosure.decisions import DECISION_COST, always_enough
from fedeffect.exact.message import Message, canonical_json, sha256
from fedeffect.messages.cohort.provenance import without_measurements
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import header_of
from fedeffect.site.access import spending
from fedeffect.site.access.exposure import exposure
from fedeffect.site.access.groups import Asked, Counts, Sums
from fedeffect.site.access.policy import Policy
from fedeffect.site.database import Database
from fedeffect.study.model import Question, Study
from fedeffect.study.table import Table
from fedeffect.wire import site_api

Aside = Callable[[], AbstractContextManager[None]]

WINDOW_S = 30 * 86_400  # how long a study counts against the budget; a judgement

_POOLED, _MOST_POOLED, _NO_RISE = 2, 200, 0.0025
"""Judgements: the budgets that all analysts have together, the other analysts' latest entries that count,
which bounds the time, and the share of a budget by which a study may raise an exposure that is past that."""

_TABLES_KEPT = 32  # whose looks are remembered; a judgement, for the studies in progress

_MOST_ROUNDS = (
    200  # that fit a question's models before it is scored; twice what a coordinator allows a study
)

_REFUSED = " refused"
_AGAIN = " again "  # between an answer's key and a further occasion for opening it

_Looks = dict[tuple[str | None, str], tuple[set[str], float]]
"""By analyst, or None for all, and column: the entries at the last look, and their exposure."""


class Check(NamedTuple):
    """The patients and the policy by which an answer is judged. The long work is done within `aside`."""

    table: Table
    policy: Policy
    checkpoint: Callable[[], None] = lambda: None
    aside: Aside = nullcontext


class _Entry(NamedTuple):
    key: str
    analyst: str
    asked: Asked


@runtime_checkable
class _Aligning(Protocol):
    """A table that was compiled for one study. Earlier ones had other tables, with other names."""

    version: str

    def aligned(self, asked: Asked, column: str) -> Iterator[Asked]: ...

    def own(self, asked: Asked) -> Asked: ...

    def close_calls(self, question: Question, counts: range) -> list[frozenset[int]]: ...

    def outsiders(self) -> Table: ...


class Budget:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._looks: Callable[[str], _Looks] = lru_cache(_TABLES_KEPT)(lambda version: {})
        self._reserved: list[_Entry] = []
        """Answers that are being computed."""

    def reserving(
        self, key: str, analyst: str, question: Question, policy: Policy, dry_run: bool
    ) -> AbstractContextManager[None]:
        """Counts an answer that is being computed against any other task's check. Keep the turn from the end
        of this to `charge`."""
        return self._counting(_Entry(key, analyst, _expected(question, policy, dry_run)))

    @contextmanager
    def _counting(self, entry: _Entry) -> Iterator[None]:
        self._reserved.append(entry)
        try:
            yield
        finally:
            self._reserved.remove(entry)

    def charge(self, key: str, analyst: str, question: Question, cost: Cost, policy: Policy) -> None:
        """Records an answer, once for each `key`. An estimate's cost includes that of its fitting."""
        self._enter(key, analyst, _sums(question, cost, policy))
        if cost != DRY_RUN:
            fitting = _fitting_key(question)
            with self._database.transaction(durable=False) as connection:
                connection.execute("DELETE FROM spending WHERE key = ?", [fitting])
                connection.execute("DELETE FROM accounted WHERE study GLOB ?", [fitting + "*"])

    def charge_fitting(
        self, key: str, analyst: str, question: Question, policy: Policy, family: int = 0
    ) -> None:
        """Records a round that fits the models, since a coordinator may never ask for the estimate."""
        fitting = _fitting_key(question)
        if not self._database.value("SELECT 1 FROM spending WHERE key = ?", fitting):
            self._enter(fitting, analyst, _sums(question, PLANNING, policy))
        self._database.change(
            "INSERT OR IGNORE INTO accounted VALUES (?)", f"{fitting} {family} {key}", durable=False
        )

    def fitting_would_overspend(
        self, analyst: str, question: Question, check: Check, family: int = 0
    ) -> bool:
        """The first round is judged as the whole study would be, and later ones by their number.

        Those for the models of each `family` of subgroups are counted apart.
        """
        fitting, count = _fitting_key(question), "SELECT count(*) FROM accounted WHERE study GLOB ?"
        if self._database.value(count, fitting + "*"):
            rounds = self._database.value(count, f"{fitting} {family} *")
            return rounds >= _MOST_ROUNDS and analyst not in check.policy.approval.trusted
        return self.would_overspend(fitting, analyst, question, check)

    def charge_again(self, key: str, analyst: str, occasion: str) -> None:
        """Charges what an answer cost before, if it has been given, once more for each `occasion`.

        A sealed answer's bytes are the same in a repeated study. But it may be opened with other sites there,
        and so with fresh noise. That seldom happens, so repeats count only against further repeats.
        """
        if not self.has_seen(occasion):
            self._database.change(
                "INSERT OR IGNORE INTO spending SELECT ?, ?, ?, question, spent FROM spending WHERE key = ?",
                *(key + _AGAIN + occasion, analyst, time.time(), key),
            )
            self.note_answered(occasion, is_refusal=False)

    def charge_refusal(self, key: str, analyst: str, question: Question, policy: Policy) -> None:
        self._enter(key, analyst, _of_a_refusal(question, policy))

    def note_answered(self, study: str, *, is_refusal: bool) -> None:
        """Call it for the answer that is charged, and not for the rounds that plan it. If a power cut undoes
        this, the study is only charged again."""
        name = study + _REFUSED * is_refusal
        self._database.change("INSERT OR IGNORE INTO accounted VALUES (?)", name, durable=False)

    def has_seen(self, study: str) -> bool:
        return bool(self._database.value("SELECT 1 FROM accounted WHERE study = ?", study))

    def uncharged(self, studies: Iterable[site_api.AnsweredStudy]) -> list[site_api.AnsweredStudy]:
        """The recent ones whose answer this record has not seen."""
        since = max(time.time() - WINDOW_S, self._database.value("SELECT at FROM accounted_until") or 0)
        return [
            each
            for each in studies
            if each.submitted > since
            and not self.has_seen(each.study)
            and not (each.answer == "refusal" and self.has_seen(each.study + _REFUSED))
        ]

    def note_upgrade(self, last_sent: float) -> None:
        """A record from before `accounted` had seen every study up to the last message that it sent."""
        if self._database.value("SELECT at IS NULL FROM accounted_until"):
            self._database.change("UPDATE accounted_until SET at = ?", last_sent)

    def recover(self, studies: Iterable[site_api.AnsweredStudy], policy: Policy) -> None:
        """Charges each recent study that this record has not seen: at the most, unless its cost is told."""
        for each in self.uncharged(studies):
            question = msgspec.convert(each.definition, Study).question()
            asked: Asked = replace(
                _expected(question, policy, each.answer == "dry_run"), may_have_decoys=False
            )
            if each.cost:
                asked = _sums(question, msgspec.convert(each.cost, Cost), policy)
            elif each.answer == "refusal":
                asked = _of_a_refusal(question, policy)
            key = sha256(canonical_json(["recovered", each.analyst, each.answer, question]))
            self._enter(key, each.analyst, asked, each.submitted)

    def _enter(self, key: str, analyst: str, asked: Asked, at: float | None = None) -> None:
        if asked.columns:
            row = key, analyst, at or time.time(), spending.written(asked), max(asked.columns.values())
            self._database.change("INSERT OR IGNORE INTO spending VALUES (?, ?, ?, ?, ?)", *row)

    def would_overspend(
        self,
        key: str,
        analyst: str,
        question: Question,
        check: Check,
        dry_run: bool = False,
        occasion: str | None = None,
    ) -> bool:
        """Whether this answer could take the analyst past the budget. Its cost is not yet known, so it counts
        as a small study's, which is the dearest.

        An answer that will be charged must be reserved first, so that a check that begins meanwhile sees it.
        """
        entry = _Entry(key, analyst, _expected(question, check.policy, dry_run))
        return self._would_pass(entry, check, occasion)

    def refusal_would_overspend(self, key: str, analyst: str, question: Question, check: Check) -> bool:
        with self._counting(entry := _Entry(key, analyst, _of_a_refusal(question, check.policy))):
            return self._would_pass(entry, check)

    def _would_pass(self, new: _Entry, check: Check, occasion: str | None = None) -> bool:
        trusted = check.policy.approval.trusted
        is_repeat = self._database.value("SELECT 1 FROM spending WHERE key = ?", new.key)
        if new.analyst in trusted or (is_repeat and (occasion is None or self.has_seen(occasion))):
            return False
        query = "SELECT key, analyst, question, spent FROM spending WHERE at > ? AND instr(key, ?) = ? "
        pattern = (new.key, 1) if is_repeat else (_AGAIN, 0)
        rows = self._database.rows(query + "ORDER BY rowid", time.time() - WINDOW_S, *pattern)
        reserved = [each for each in self._reserved if each.key != new.key and each.analyst not in trusted]
        with check.aside():
            fitting = _fitting_key(new.asked.question)
            rows = [row for row in rows if row[0] != fitting]
            others = [row for row in rows if row[1] not in (new.analyst, *trusted)]
            rows = [row for row in rows if row[1] == new.analyst] + others[-_MOST_POOLED:]
            recent = [_Entry(key, whose, spending.read(text, spent)) for key, whose, text, spent in rows]
            if is_repeat and recent:  # its cost is known
                new = new._replace(asked=recent[0].asked)
            if not is_repeat:
                recent += reserved
            is_omop = new.asked.question.is_omop
            recent = [each for each in recent if each.asked.question.is_omop == is_omop]
            # Looks are kept by a column's name, which means another thing in each compiled table.
            version = check.table.version if isinstance(check.table, _Aligning) else ""
            looks = {} if is_repeat else self._looks(version)
            return _is_exposing(new, recent, check, looks)


def _is_exposing(new: _Entry, recent: list[_Entry], check: Check, looks: _Looks) -> bool:
    table, policy, budget = check.table, check.policy, check.policy.approval.budget
    known: dict[Hashable, float] = {}
    if isinstance(table, _Aligning):
        if _counts_a_concept(new, recent, table, policy):
            return True
        new = new._replace(asked=table.own(new.asked))

    def exposed(column: str, studies: list[Asked], own: bool = False) -> float:
        outsiders = table.outsiders() if isinstance(table, _Aligning) else None
        least = policy.release.min_cell
        return exposure(
            column, studies, table, least, check.checkpoint, known, extrapolates=own, outsiders=outsiders
        )

    for column, cost in sorted(new.asked.columns.items()):
        pooled = _reading(column, recent, table)
        own = [each for each in pooled if each.analyst == new.analyst]
        scopes = [(new.analyst, own, budget), (None, pooled, _POOLED * budget)]
        for whose, past, most in scopes[: 1 + (len(pooled) > len(own))]:
            seen, found = looks.get((whose, column), (set(), 0.0))
            # Computing exposure reads the whole table, so it waits until the budget could be full.
            since = sum(each.asked.columns[column] for each in past if each.key not in seen)
            if found + cost + since <= most:
                continue
            studies = [each.asked for each in past]
            found = exposed(column, [*studies, new.asked], whose is not None)
            looks[whose, column] = {each.key for each in past}, found
            # A study that adds nothing is not held for others', or they could stop its analyst.
            if found > most and (whose or found > exposed(column, studies) + _NO_RISE * budget):
                return True
    return False


def _counts_a_concept(new: _Entry, recent: list[_Entry], table: _Aligning, policy: Policy) -> bool:
    """Whether too many overlapping concept sets would have been said to have enough patients, or not.

    Each has a threshold of its own, so the share that pass gives their count. A set that a further study
    names again is ordinary work, and tells less than that study's Table 1.
    """
    release = policy.release
    counts = range(release.min_cell - 1, always_enough(Limits(min_cell=release.min_cell, mu=release.mu)) + 1)
    if not (sets := Counter(table.close_calls(new.asked.question, counts))):
        return False
    own, pooled = sets.copy(), sets.copy()
    for each in recent:
        pooled |= (its := Counter(table.close_calls(each.asked.question, counts)))
        if each.analyst == new.analyst:
            own |= its
    most = max(policy.approval.budget / (DECISION_COST * release.mu**2), 1)
    return any(
        sum(copies for each, copies in told.items() if not each.isdisjoint(concepts)) > limit
        for concepts in sets
        for told, limit in ((own, most), (pooled, _POOLED * most))
    )


def _reading(column: str, entries: list[_Entry], table: Table) -> list[_Entry]:
    """The entries that read the column."""
    if isinstance(table, _Aligning):
        entries = [
            each._replace(asked=asked) for each in entries for asked in table.aligned(each.asked, column)
        ]
    return [each for each in entries if column in each.asked.columns]


def occasion_of(task: site_api.Task, request: Message, limits: Limits) -> str | None:
    """Names a chance to open a sealed answer that the budget counts. A restore changes `committee`."""
    if limits.seals and is_charged(request):
        return sha256(canonical_json([task.study, task.request, task.committee, opened_in(task, request)]))
    return None


def opened_in(task: site_api.Task, request: Message) -> int:
    """The round that names its list of batches. Score has one list, however often it is asked."""
    return 0 if header_of(request).step == "score" else task.round


def is_charged(request: Message) -> bool:
    """Whether it asks for what the budget counts: an estimate or a dry run."""
    header = header_of(request)
    return header.step == "score" or header.dry_run


def _fitting_key(question: Question) -> str:
    return "fitting " + sha256(canonical_json(without_measurements(question)))


def _sums(question: Question, cost: Cost, policy: Policy) -> Sums:
    scale = policy.release.mu**2 / question.noise_factor
    may_have_decoys = question.is_omop and cost not in (DRY_RUN, PLANNING)
    spent = charged(question, cost) * scale
    with_no_table_one = charged(question, expected_cost(question)) * scale
    by_traits = max(spent.member - with_no_table_one.member, 0.0) * may_have_decoys
    return Sums(question, spent, may_have_decoys=may_have_decoys, by_traits=by_traits)


def _expected(question: Question, policy: Policy, dry_run: bool) -> Sums:
    return _sums(question, DRY_RUN if dry_run else expected_cost(question), policy)


def _of_a_refusal(question: Question, policy: Policy) -> Counts:
    """It costs two decisions, since an answer in its place tells as much, and is not charged for that."""
    return Counts.behind_a_refusal(question, 2 * DECISION_COST * policy.release.mu**2)
