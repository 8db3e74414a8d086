"""The record of what a site's recent answers told, by which `verdict.py` judges each new one.

Noise hides a patient in one study, but many studies that single her out average it away. A site that has lost
its record rebuilds it from the network's list of the studies that it answered.
"""

import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

import msgspec

from fedeffect.disclosure.cost import DRY_RUN, PLANNING, Cost, charged, expected_cost
from fedeffect.disclosure.decisions import DECISION_COST
from fedeffect.disclosure.noise import Noise
from fedeffect.exact.message import Message, canonical_json, sha256
from fedeffect.messages.cohort.provenance import without_measurements
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import header_of
from fedeffect.site.access import spending
from fedeffect.site.access.groups import Asked, Counts, Sums
from fedeffect.site.access.more_noise import CHOICES, USUAL, MoreNoise, in_rows
from fedeffect.site.access.patient_sets import PatientSets
from fedeffect.site.access.policy import Policy
from fedeffect.site.access.verdict import Cohorts, Entry, Looks, Verdict, judge
from fedeffect.site.database import Database
from fedeffect.study.model import Question, Study
from fedeffect.study.table import Table
from fedeffect.wire import site_api

Aside = Callable[[], AbstractContextManager[None]]

WINDOW_S = 30 * 86_400  # how long a study counts against the budget; a judgement

_MOST_POOLED = 200  # of the other analysts' latest entries count, which bounds the time; a judgement

_TABLES_KEPT = 32  # whose looks are remembered; a judgement, for the studies in progress

_MOST_ROUNDS = (
    200  # that fit a question's models before it is scored; twice what a coordinator allows a study
)

_SETS_FORMAT = 1  # raise it if the file changes, or a name in `movers.py` comes to mean other patients

_REFUSED = " refused"
_AGAIN = " again "  # between an answer's key and a further occasion for opening it


class Undecided(Exception):
    """The study does not fit beside one that is still being judged, and may yet be refused. Try it later."""


class Check(NamedTuple):
    """The patients and the policy by which an answer is judged. The long work is done within `aside`."""

    table: Table | Cohorts
    policy: Policy
    aside: Aside = nullcontext


class Budget:
    def __init__(self, database: Database, folder: Path | None = None) -> None:
        """The `folder` keeps the patient sets over a restart."""
        self._database, self._folder = database, folder
        self._looks = lru_cache(_TABLES_KEPT)(lambda version: Looks())
        self._sets: dict[object, PatientSets] = {}
        self._reserved: list[Entry] = []
        """Answers that are being computed."""
        self._checks_under_way = 0

    def noise_of(self, question: Question, version: str) -> MoreNoise | None:
        """That with which the question was admitted, on this version of the table or by a lost record."""
        query = "SELECT on_outcomes, on_the_rest FROM admissions WHERE fitting = ? AND version IN (?, '') "
        query += "AND at > ? ORDER BY version DESC"
        rows = self._database.rows(query, _fitting_key(question), version, time.time() - WINDOW_S)
        return MoreNoise(*rows[0]) if rows else None

    def admission(self, analyst: str, question: Question, check: Check, series_size: int = 1) -> Verdict:
        """Judges a whole study before its first round, and chooses the noise of every round."""
        entry = Entry(
            "admission of " + _fitting_key(question), analyst, _expected(question, check.policy), series_size
        )
        with self._counting(entry):
            return self._verdict(entry, check, noises=CHOICES)

    def admit(
        self, study: str, analyst: str, question: Question, version: str, policy: Policy, noise: MoreNoise
    ) -> MoreNoise:
        """Sets the study's cost aside until its estimate is charged. Gives the noise, which a twin may have
        fixed meanwhile."""
        is_free = Noise(Limits(min_cell=policy.release.min_cell, mu=policy.release.mu)).is_off
        expected = None if is_free else spending.written(_expected(question, policy, noise=noise))
        row = _fitting_key(question), version, *noise, study, analyst, time.time(), expected
        with self._database.transaction(durable=False) as connection:
            connection.execute("DELETE FROM admissions WHERE at <= ?", [time.time() - WINDOW_S])
            connection.execute("INSERT OR IGNORE INTO admissions VALUES (?, ?, ?, ?, ?, ?, ?, ?)", row)
        return self.noise_of(question, version) or noise

    def release(self, study: str) -> None:
        """Frees what was set aside for a study that has ended."""
        if self._database.value("SELECT 1 FROM admissions WHERE study = ? AND expected NOT NULL", study):
            self._database.change(
                "UPDATE admissions SET expected = NULL WHERE study = ?", study, durable=False
            )

    def free_memory(self) -> None:
        self._sets = {}
        self._looks.cache_clear()
        spending.read.cache_clear()

    def reserving(
        self,
        key: str,
        analyst: str,
        question: Question,
        policy: Policy,
        dry_run: bool,
        noise: MoreNoise = USUAL,
    ) -> AbstractContextManager[None]:
        """Counts an answer that is being computed against any other task's check. Keep the turn from the end
        of this to `charge`."""
        return self._counting(Entry(key, analyst, _expected(question, policy, dry_run, noise)))

    @contextmanager
    def _counting(self, entry: Entry) -> Iterator[None]:
        self._reserved.append(entry)
        try:
            yield
        finally:
            self._reserved.remove(entry)

    def charge(
        self, key: str, analyst: str, question: Question, cost: Cost, policy: Policy, noise: MoreNoise = USUAL
    ) -> None:
        """Records an answer, once for each `key`. An estimate's cost includes that of its fitting."""
        self._enter(key, analyst, _sums(question, cost, policy, noise))
        if cost != DRY_RUN:
            fitting = _fitting_key(question)
            with self._database.transaction(durable=False) as connection:
                connection.execute("DELETE FROM spending WHERE key = ?", [fitting])
                connection.execute("DELETE FROM accounted WHERE study GLOB ?", [fitting + "*"])
                connection.execute("UPDATE admissions SET expected = NULL WHERE fitting = ?", [fitting])

    def charge_fitting(
        self,
        key: str,
        analyst: str,
        question: Question,
        policy: Policy,
        family: int = 0,
        noise: MoreNoise = USUAL,
    ) -> None:
        """Records a round that fits the models, since a coordinator may never ask for the estimate."""
        fitting = _fitting_key(question)
        if not self._database.value("SELECT 1 FROM spending WHERE key = ?", fitting):
            self._enter(fitting, analyst, _sums(question, PLANNING, policy, noise))
        self._database.change(
            "INSERT OR IGNORE INTO accounted VALUES (?)", f"{fitting} {family} {key}", durable=False
        )

    def fitting_verdict(
        self, analyst: str, question: Question, check: Check, family: int = 0, noise: MoreNoise = USUAL
    ) -> Verdict:
        """Unless the study's cost is set aside, its first round is judged as the whole study would be. Later
        ones are judged by their number. Those for the models of each `family` of subgroups are counted apart.
        """
        fitting, count = _fitting_key(question), "SELECT count(*) FROM accounted WHERE study GLOB ?"
        if self._database.value(count, fitting + "*"):
            rounds = self._database.value(count, f"{fitting} {family} *")
            is_endless = rounds >= _MOST_ROUNDS and analyst not in check.policy.approval.trusted
            return Verdict("ask" if is_endless else "answer", noise)
        if self._database.value("SELECT 1 FROM admissions WHERE fitting = ? AND expected NOT NULL", fitting):
            return Verdict("answer", noise)
        return self.verdict(fitting, analyst, question, check, noise=noise)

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
            asked: Asked = _expected(question, policy, each.answer == "dry_run")
            if each.cost:
                noise = MoreNoise(*each.more_noise)
                asked = _sums(question, msgspec.convert(each.cost, Cost), policy, noise)
                row = _fitting_key(question), *noise, each.study, each.analyst, each.submitted
                self._database.change(
                    "REPLACE INTO admissions VALUES (?, '', ?, ?, ?, ?, ?, NULL)", *row, durable=False
                )
            elif each.answer == "refusal":
                asked = _of_a_refusal(question, policy)
            key = sha256(canonical_json(["recovered", each.analyst, each.answer, question]))
            self._enter(key, each.analyst, asked, each.submitted)

    def _enter(self, key: str, analyst: str, asked: Asked, at: float | None = None) -> None:
        if asked.columns:
            row = key, analyst, at or time.time(), spending.written(asked), max(asked.columns.values())
            self._database.change("INSERT OR IGNORE INTO spending VALUES (?, ?, ?, ?, ?)", *row)

    def verdict(
        self,
        key: str,
        analyst: str,
        question: Question,
        check: Check,
        dry_run: bool = False,
        occasion: str | None = None,
        noise: MoreNoise = USUAL,
    ) -> Verdict:
        """On one answer, whose noise is fixed. Its cost is not yet known, so it counts as a small study's,
        which is the dearest.

        An answer that will be charged must be reserved first, so that a check that begins meanwhile sees it.
        """
        entry = Entry(key, analyst, _expected(question, check.policy, dry_run))
        return self._verdict(entry, check, occasion, [noise])

    def would_overspend(
        self, key: str, analyst: str, question: Question, check: Check, dry_run: bool = False
    ) -> bool:
        """Whether the answer would pass a limit if it had no more than the usual noise."""
        return self.verdict(key, analyst, question, check, dry_run).action != "answer"

    def refusal_verdict(self, key: str, analyst: str, question: Question, check: Check) -> Verdict:
        with self._counting(entry := Entry(key, analyst, _of_a_refusal(question, check.policy))):
            return self._verdict(entry, check)

    def _verdict(
        self, new: Entry, check: Check, occasion: str | None = None, noises: Sequence[MoreNoise] = (USUAL,)
    ) -> Verdict:
        trusted, since = check.policy.approval.trusted, time.time() - WINDOW_S
        is_repeat = self._database.value("SELECT 1 FROM spending WHERE key = ?", new.key)
        if new.analyst in trusted or (is_repeat and (occasion is None or self.has_seen(occasion))):
            return Verdict("answer", noises[0])
        query = "SELECT key, analyst, question, spent FROM spending WHERE at > ? AND instr(key, ?) = ? "
        rows = self._database.rows(
            query + "ORDER BY rowid", since, *((new.key, 1) if is_repeat else (_AGAIN, 0))
        )
        query = "SELECT fitting, analyst, expected, 0 FROM admissions WHERE at > ? AND expected NOT NULL"
        set_aside = [] if is_repeat else self._database.rows(query, since)
        reserved = [each for each in self._reserved if each.key != new.key and not is_repeat]
        sets = self._sets_for(check.table)
        with self._under_way() as is_first, check.aside():
            began = time.thread_time()
            computing = {_fitting_key(each.asked.question) for each in (new, *reserved)}
            fitted = {_fitting_key(new.asked.question), *(row[0] for row in set_aside)}
            rows = [row for row in rows if row[0] not in fitted]
            others = [row for row in rows if row[1] not in (new.analyst, *trusted)]
            rows = [row for row in rows if row[1] == new.analyst] + others[-_MOST_POOLED:]
            rows += [row for row in set_aside if row[0] not in computing]
            recent = [Entry(key, whose, spending.read(text, spent)) for key, whose, text, spent in rows]
            if is_repeat and recent:  # its cost is known
                new, noises = new._replace(asked=recent[0].asked), [USUAL]
            recent = [
                each
                for each in recent + reserved
                if each.asked.question.is_omop == new.asked.question.is_omop and each.analyst not in trusted
            ]
            # Looks are kept by a column's name, which means another thing in each compiled table.
            looks = {} if is_repeat else self._looks(getattr(check.table, "version", ""))
            known = sets.readings
            verdict = judge(new, recent, check.table, check.policy, sets, looks, noises)
            if sets.readings > known:
                sets.note_work(time.thread_time() - began)
            if verdict.action != "answer" and not is_first:
                raise Undecided
            return verdict

    @contextmanager
    def _under_way(self) -> Iterator[bool]:
        """Gives whether no other check had begun. Such a check always decides, so two cannot block."""
        self._checks_under_way += 1
        try:
            yield self._checks_under_way == 1
        finally:
            self._checks_under_way -= 1

    def _sets_for(self, table: Table | Cohorts) -> PatientSets:
        """Compiled cohorts share theirs. Each version of a flat table has its own, and two are kept."""
        name = "cohorts" if isinstance(table, Cohorts) else getattr(table, "version", table)
        sets = self._sets.pop(name, None)
        self._sets = dict([*self._sets.items()][-1:])
        if sets is None or sets.is_overgrown:
            file = self._folder and self._folder / f"{name}-{_SETS_FORMAT}"
            sets = PatientSets(file)
            for old in self._folder.glob("*") if self._folder else ():
                if old not in (file, *(each.file for each in self._sets.values())):
                    old.unlink(missing_ok=True)
        self._sets[name] = sets
        return sets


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


def _sums(question: Question, cost: Cost, policy: Policy, noise: MoreNoise = USUAL) -> Sums:
    at_mu = charged(question, cost) * policy.release.mu**2
    by_study = at_mu * (1 / question.noise_factor) + in_rows(at_mu) * (1 - 1 / question.noise_factor)
    return Sums(question, noise.lowers(by_study))


def _expected(question: Question, policy: Policy, dry_run: bool = False, noise: MoreNoise = USUAL) -> Sums:
    return _sums(question, DRY_RUN if dry_run else expected_cost(question), policy, noise)


def _of_a_refusal(question: Question, policy: Policy) -> Counts:
    """It costs two decisions, since an answer in its place tells as much, and is not charged for that."""
    return Counts.behind_a_refusal(question, 2 * DECISION_COST * policy.release.mu**2)
