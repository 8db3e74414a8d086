"""Each analyst's privacy budget: how far their recent studies may single out any one patient.

Noise hides a patient in one study, but many studies aimed at that patient average it away. A study that
would pass the budget waits for the hospital's approval. No answer depends on the record of spending, so a
site that has lost it carries on, and each analyst gets one more budget.
"""

import time
from collections.abc import Callable, Hashable, Iterator, Mapping
from contextlib import contextmanager
from functools import lru_cache

import msgspec
from msgspec.structs import replace

from fedeffect.estimation.disclosure.decisions import DECISION_COST
from fedeffect.estimation.disclosure.profile import DRY_RUN_COST
from fedeffect.estimation.disclosure.protect import Protected
from fedeffect.exact.message import canonical_json
from fedeffect.site.access.exposure import exposure
from fedeffect.site.access.groups import Asked, Counts, columns_read
from fedeffect.site.access.policy import Policy
from fedeffect.site.database import Database
from fedeffect.study.model import Question
from fedeffect.study.table import Table

WINDOW_S = 30 * 86_400  # how long a study counts against the budget; a judgement

_NEGLIGIBLE = 0.02
"""An answer that costs less than this share of the budget is not recorded: it would take 200 such studies,
with and without one patient, to fill it. They are the answers of large cohorts with many events."""


class Budget:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._looks: dict[tuple[str, str], tuple[float, float]] = {}
        """By analyst and column: when exposure was last computed from the table, and its value then."""
        self._reserved: list[tuple[str, str, Question, float, float]] = []
        """Answers that are being computed: each one's key, analyst, question, time and greatest cost."""

    @contextmanager
    def reserving(
        self, key: str, analyst: str, question: Question, policy: Policy, dry_run: bool
    ) -> Iterator[None]:
        """Counts an answer that is being computed against any other task's check. Keep the turn from the end
        of this to `charge`."""
        self._reserved.append(
            entry := (key, analyst, question, time.time(), _most(question, policy, dry_run))
        )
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
        if sent.spent_on_a_control:
            entries[f"{key} controls"] = Counts(question, question.negative_controls), sent.spent_on_a_control
        for name, decision in sent.close_subgroups.items():
            texts = question.subgroups[name], question.treatment, *filter(None, [question.cohort])
            entries[decision] = Counts(question, texts), DECISION_COST * squared
        self._enter(analyst, entries)

    def charge_refusal(self, key: str, analyst: str, question: Question, policy: Policy) -> None:
        self._enter(analyst, {key: _of_a_refusal(question, policy)})

    def _enter(self, analyst: str, entries: Mapping[str, tuple[Asked, float]]) -> None:
        rows = [
            (key, analyst, time.time(), canonical_json(asked).decode(), cost)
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
    ) -> bool:
        """Whether this answer could take the analyst past the budget. Its cost is not yet known, so it counts
        at the most that the policy allows."""
        return self._would_pass(
            key, analyst, question, _most(question, policy, dry_run), table, policy, checkpoint
        )

    def refusal_would_overspend(
        self,
        key: str,
        analyst: str,
        question: Question,
        table: Table,
        policy: Policy,
        checkpoint: Callable[[], None],
    ) -> bool:
        return self._would_pass(key, analyst, *_of_a_refusal(question, policy), table, policy, checkpoint)

    def _would_pass(
        self,
        key: str,
        analyst: str,
        question: Asked,
        cost: float,
        table: Table,
        policy: Policy,
        checkpoint: Callable[[], None],
    ) -> bool:
        budget = policy.approval.budget
        is_repeat = self._database.value("SELECT 1 FROM spending WHERE key = ?", key)
        if is_repeat or analyst in policy.approval.trusted:
            return False
        query, now = "SELECT question, at, spent FROM spending WHERE analyst = ? AND at > ?", time.time()
        rows = self._database.rows(query, analyst, now - WINDOW_S)
        recent = [(*_read(text), at, spent) for text, at, spent in rows]
        recent += [
            (asked, columns_read(asked), at, most)
            for other, whose, asked, at, most in self._reserved
            if whose == analyst and other != key
        ]
        known: dict[Hashable, float] = {}
        for column, share in sorted(columns_read(question).items()):
            past = [
                (asked, at, spent, shares[column]) for asked, shares, at, spent in recent if column in shares
            ]
            looked_at, found = self._looks.get((analyst, column), (0.0, 0.0))
            # Computing exposure reads the whole table, so it waits until the budget could have been filled.
            since = sum(spent * part for _, at, spent, part in past if at > looked_at)
            if past and found + cost * share + since > budget:
                studies = [*((asked, spent) for asked, _, spent, _ in past), (question, cost)]
                found = exposure(column, studies, table, policy.release.min_cell, checkpoint, known)
                self._looks[analyst, column] = now, found
                if found > budget:
                    return True
        return False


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
