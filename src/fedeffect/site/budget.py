"""Each analyst's privacy budget: how far their recent studies may single out any one patient.

Noise hides a patient in one study, but many studies aimed at that patient average it away. A study that
would pass the budget waits for the hospital's approval. No answer depends on the ledger, so a site that has
lost it carries on, and each analyst gets one more budget.
"""

import time
from collections.abc import Callable

import msgspec

from fedeffect.estimation.disclosure.protect import Protected
from fedeffect.exact.message import canonical_json
from fedeffect.site.database import Database
from fedeffect.site.exposure import columns_read, exposures
from fedeffect.site.policy import Policy
from fedeffect.study.model import Question
from fedeffect.study.table import Table

WINDOW_S = 30 * 86_400

_NEGLIGIBLE = 0.02
"""Of the budget. At this cost a study, 200 of them with and without one patient just fill it. Such
cheap answers, which are those of large cohorts with many events, are not entered."""


class Budget:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._safe_until: dict[tuple[str, float], float] = {}
        """By analyst and budget, the total spending up to which no patient need be looked at again."""

    def charge(self, key: str, analyst: str, question: Question, sent: Protected, policy: Policy) -> None:
        """`key` names the answer, so a repeat is free."""
        if sent.spent_on_outcome > _NEGLIGIBLE * policy.approval.budget:
            row = key, analyst, time.time(), canonical_json(question).decode(), sent.spent
            self._database.change("INSERT OR IGNORE INTO spending VALUES (?, ?, ?, ?, ?)", *row)

    def would_overspend(
        self,
        key: str,
        analyst: str,
        question: Question,
        table: Table,
        policy: Policy,
        checkpoint: Callable[[], None],
    ) -> bool:
        """What the answer will cost is not yet known, so it counts at the most that the policy allows."""
        budget, cost = policy.approval.budget, policy.release.mu**2
        is_repeat = self._database.value("SELECT 1 FROM spending WHERE key = ?", key)
        if is_repeat or analyst in policy.approval.trusted:
            return False
        total = self._database.value("SELECT total(spent) FROM spending WHERE analyst = ?", analyst)
        if not total or total + cost <= self._safe_until.get((analyst, budget), budget):
            return False
        query = "SELECT question, spent FROM spending WHERE analyst = ? AND at > ?"
        recent = self._database.rows(query, analyst, time.time() - WINDOW_S)
        studies = [(msgspec.json.decode(text, type=Question), spent) for text, spent in recent]
        found = exposures([*studies, (question, cost)], table, checkpoint)
        self._safe_until[analyst, budget] = total + cost + budget - max(found.values())
        return max(found[column] for column in columns_read(question)) > budget
