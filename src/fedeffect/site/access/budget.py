"""Each analyst's privacy budget: how far their recent studies may single out any one patient.

Noise hides a patient in one study, but many studies aimed at that patient average it away. A study that
would pass the budget waits for the hospital's approval. Every analyst can read the others' results, so
there is a larger budget for them all together. A site that has lost its record of spending rebuilds it from
the network's list of the studies that it answered.
"""

import time
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import lru_cache
from typing import NamedTuple, Protocol, runtime_checkable

import msgspec
from msgspec.structs import replace

from fedeffect.disclosure.decisions import DECISION_COST
from fedeffect.disclosure.profile import DRY_RUN_COST
from fedeffect.disclosure.protect import Protected
from fedeffect.exact.message import Message, canonical_json, sha256
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import header_of
from fedeffect.messages.summaries import sealed_layout
from fedeffect.site.access.exposure import exposure
from fedeffect.site.access.groups import FORMULA_SHARE, Asked, Counts, columns_read, derived_covariates
from fedeffect.site.access.policy import Policy
from fedeffect.site.database import Database
from fedeffect.study.model import Question, Study
from fedeffect.study.table import Table
from fedeffect.wire import site_api

Aside = Callable[[], AbstractContextManager[None]]

WINDOW_S = 30 * 86_400  # how long a study counts against the budget; a judgement

_NEGLIGIBLE = 0.02
"""An answer that costs less than this share of the budget is not recorded: it would take 200 such studies,
with and without one patient, to fill it. They are the answers of large cohorts with many events."""

_POOLED, _MOST_POOLED, _NO_RISE = 2, 200, 0.0025
"""Judgements: the budgets that all analysts have together, the other analysts' latest entries that count,
which bounds the time, and the share of a budget by which a study may raise an exposure that is past that."""

_REFUSED = " refused"


class _Entry(NamedTuple):
    key: str
    analyst: str
    asked: Asked
    spent: float
    shares: dict[str, float]


@runtime_checkable
class _Aligning(Protocol):
    """A table that was compiled for one study. Earlier ones had other tables, with other names."""

    def aligned(self, asked: Asked, column: str) -> Iterator[Asked]: ...


class Budget:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._looks: dict[tuple[str | None, str], tuple[set[str], float]] = {}
        """By analyst, or None for all, and column: the entries at the last look, and their exposure."""
        self._reserved: list[tuple[str, str, Asked, float]] = []
        """Answers that are being computed: each one's key, analyst, question and greatest cost."""

    @contextmanager
    def reserving(
        self, key: str, analyst: str, question: Question, policy: Policy, dry_run: bool
    ) -> Iterator[None]:
        """Counts an answer that is being computed against any other task's check. Keep the turn from the end
        of this to `charge`."""
        self._reserved.append(entry := (key, analyst, question, _most(question, policy, dry_run)))
        try:
            yield
        finally:
            self._reserved.remove(entry)

    def charge(self, key: str, analyst: str, question: Question, sent: Protected, policy: Policy) -> None:
        """Records an answer's cost, once for each `key`. Dry runs are quick to repeat, so all of
        them count. So do negative controls and close decisions, whose noise is the same at any size."""
        cost, squared = sent.spent if sent.is_dry_run else sent.spent_on_outcome, policy.release.mu**2
        entries: dict[str, tuple[Asked, float]] = {}
        negligible = _NEGLIGIBLE * policy.approval.budget * min(squared, 1.0)
        if sent.is_dry_run or cost * question.noise_factor > negligible:
            kept = {
                name: text for name, text in question.subgroups.items() if name not in sent.free_subgroups
            }
            entries[key] = replace(question, subgroups=kept), cost
        formulas = derived_covariates(question)
        further = sent.spent_on_a_formula - FORMULA_SHARE * cost * (key in entries)
        if 4 * further * len(formulas) * question.noise_factor > negligible:  # they need no subtraction
            entries[f"{key} formulas"] = Counts(question, described=formulas), further
        if sent.spent_on_a_control:
            entries[f"{key} controls"] = Counts(question, question.negative_controls), sent.spent_on_a_control
        for decision, cell in sent.close_cells.items():
            entries[decision] = (
                Counts(question, cells=(cell,)),
                DECISION_COST * squared / question.noise_factor,
            )
        self._enter(analyst, entries)

    def charge_again(self, key: str, analyst: str, occasion: str) -> None:
        """Charges what an answer cost before, if it has been given, once more for each `occasion`.

        A sealed answer's bytes are the same in a repeated study. But it may be opened with other sites there,
        and so with fresh noise.
        """
        if not self.has_seen(occasion):
            self._database.change(
                "INSERT OR IGNORE INTO spending SELECT ? || ' ' || key, ?, ?, question, spent FROM spending "
                "WHERE key IN (?, ?, ?)",
                *(occasion, analyst, time.time(), key, f"{key} formulas", f"{key} controls"),
            )
            self.note_answered(occasion, is_refusal=False)

    def charge_refusal(self, key: str, analyst: str, question: Question, policy: Policy) -> None:
        self._enter(analyst, {key: _of_a_refusal(question, policy)})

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
        """Charges each recent study that this record has not seen, at the most that it could have cost."""
        for each in self.uncharged(studies):
            question = msgspec.convert(each.definition, Study).question()
            entry: tuple[Asked, float] = question, _most(question, policy, each.answer == "dry_run")
            if each.answer == "refusal":
                entry = _of_a_refusal(question, policy)
            key = sha256(canonical_json(["recovered", each.analyst, each.answer, question]))
            self._enter(each.analyst, {key: entry}, each.submitted)

    def _enter(
        self, analyst: str, entries: Mapping[str, tuple[Asked, float]], at: float | None = None
    ) -> None:
        rows = [
            (key, analyst, at or time.time(), canonical_json(asked).decode(), cost)
            for key, (asked, cost) in entries.items()
        ]
        if rows:
            with self._database.transaction() as database:
                database.executemany("INSERT OR IGNORE INTO spending VALUES (?, ?, ?, ?, ?)", rows)

    def would_overspend(
        self,
        key: str,
        analyst: str,
        question: Question,
        table: Table,
        policy: Policy,
        checkpoint: Callable[[], None],
        dry_run: bool = False,
        aside: Aside = nullcontext,
    ) -> bool:
        """Whether this answer could take the analyst past the budget. Its cost is not yet known, so it counts
        at the most that the policy allows.

        The long work is done within `aside`. An answer that will be charged must be reserved first, so that
        any check that begins meanwhile counts it.
        """
        return self._would_pass(
            key, analyst, question, _most(question, policy, dry_run), table, policy, checkpoint, aside
        )

    def refusal_would_overspend(
        self,
        key: str,
        analyst: str,
        question: Question,
        table: Table,
        policy: Policy,
        checkpoint: Callable[[], None],
        aside: Aside = nullcontext,
    ) -> bool:
        counts, cost = _of_a_refusal(question, policy)
        self._reserved.append(entry := (key, analyst, counts, cost))
        try:
            return self._would_pass(key, analyst, counts, cost, table, policy, checkpoint, aside)
        finally:
            self._reserved.remove(entry)

    def _would_pass(
        self,
        key: str,
        analyst: str,
        question: Asked,
        cost: float,
        table: Table,
        policy: Policy,
        checkpoint: Callable[[], None],
        aside: Aside,
    ) -> bool:
        budget = policy.approval.budget
        is_repeat = self._database.value("SELECT 1 FROM spending WHERE key = ?", key)
        if is_repeat or analyst in policy.approval.trusted:
            return False
        query = "SELECT key, analyst, question, spent FROM spending WHERE at > ? ORDER BY rowid"
        rows = self._database.rows(query, time.time() - WINDOW_S)
        reserved = [each for each in self._reserved if each[0] != key]
        with aside():
            others = [row for row in rows if row[1] not in (analyst, *policy.approval.trusted)]
            rows = [row for row in rows if row[1] == analyst] + others[-_MOST_POOLED:]
            recent = [
                _Entry(entry, whose, _read(text)[0], spent, _read(text)[1])
                for entry, whose, text, spent in rows
            ]
            recent += [
                _Entry(*each, columns_read(each[2]))
                for each in reserved
                if each[1] not in policy.approval.trusted
            ]
            recent = [each for each in recent if _is_omop(each.asked) == _is_omop(question)]
            if isinstance(table, _Aligning):
                self._looks.clear()  # they are kept by name
                everything = [(each.spent, each.shares) for each in recent] + [(cost, columns_read(question))]
                if sum(spent * sum(shares.values()) for spent, shares in everything) <= budget:
                    return False
            known: dict[Hashable, float] = {}

            def exposed(column: str, studies: list[tuple[Asked, float]], own: bool = False) -> float:
                least = policy.release.min_cell
                return exposure(column, studies, table, least, checkpoint, known, extrapolates=own)

            for column, share in sorted(columns_read(question).items()):
                pooled = _reading(column, recent, table)
                own = [each for each in pooled if each.analyst == analyst]
                scopes = [(analyst, own, budget), (None, pooled, _POOLED * budget)]
                for whose, past, most in scopes[: 1 + (len(pooled) > len(own))]:
                    seen, found = self._looks.get((whose, column), (set(), 0.0))
                    # Computing exposure reads the whole table, so it waits until the budget could be full.
                    since = sum(each.spent * each.shares[column] for each in past if each.key not in seen)
                    if past and found + cost * share + since > most:
                        studies = [(each.asked, each.spent) for each in past]
                        found = exposed(column, [*studies, (question, cost)], whose is not None)
                        self._looks[whose, column] = {each.key for each in past}, found
                        # A study that adds nothing is not held for others', or they could stop its analyst.
                        if found > most and (whose or found > exposed(column, studies) + _NO_RISE * budget):
                            return True
        return False


def _is_omop(asked: Asked) -> bool:
    return (asked.question if isinstance(asked, Counts) else asked).is_omop


def _reading(column: str, entries: list[_Entry], table: Table) -> list[_Entry]:
    """The entries that read the column."""
    if isinstance(table, _Aligning):
        entries = [
            each._replace(asked=asked, shares=columns_read(asked))
            for each in entries
            for asked in table.aligned(each.asked, column)
        ]
    return [each for each in entries if column in each.shares]


def occasion_of(task: site_api.Task, request: Message, limits: Limits) -> str | None:
    """Names a chance to open a sealed answer that the budget counts. A restore changes `committee`."""
    if limits.seals and is_charged(request) and sealed_layout(request):
        return sha256(canonical_json([task.study, task.request, task.committee]))
    return None


def is_charged(request: Message) -> bool:
    """Whether it asks for what the budget counts: an estimate or a dry run."""
    header = header_of(request)
    return header.step == "score" or header.dry_run


def _most(question: Question, policy: Policy, dry_run: bool) -> float:
    return policy.release.mu**2 * (DRY_RUN_COST if dry_run else 1) / question.noise_factor


def _of_a_refusal(question: Question, policy: Policy) -> tuple[Counts, float]:
    """It costs two decisions, since an answer in its place tells as much, and is not charged for that."""
    return Counts.behind_a_refusal(question), 2 * DECISION_COST * policy.release.mu**2


@lru_cache(maxsize=4096)
def _read(text: str) -> tuple[Asked, dict[str, float]]:
    plain = msgspec.json.decode(text)
    asked: Asked = msgspec.convert(plain, Counts) if "question" in plain else msgspec.convert(plain, Question)
    return asked, columns_read(asked)
