"""Studies that wait for the hospital's own decision."""

from collections.abc import Callable, Iterable, Iterator
from datetime import datetime
from typing import Literal

import msgspec

from fedeffect.exact.message import canonical_json
from fedeffect.site.access.series_approvals import SeriesApprovals
from fedeffect.site.database import Database
from fedeffect.study.model import Question
from fedeffect.wire.site_api import Task

Decision = Literal["approved", "rejected"]

_ONE = "WHERE study = ? AND question = ?"


class HeldStudy(msgspec.Struct, frozen=True):
    study: str
    analyst: str
    title: str
    since: str
    question: Question
    over_budget: bool = False
    """Its analyst's recent studies, with this one, come too near to singling out a patient."""


class Approvals:
    """The hospital's decisions. Each covers only the question that was shown, even under one study id."""

    def __init__(self, database: Database, rejected: Callable[[], set[str]] = set) -> None:
        """`rejected` gives the studies that the hospital's log rejects, whichever machine entered them."""
        self._database, self._rejected = database, rejected
        self.series = SeriesApprovals(database)

    def ask(
        self, task: Task, question: Question, since: datetime, *, over_budget: bool = False
    ) -> Decision | None:
        """An approval covers passing the budget only if the hospital was shown that."""
        names = (task.study, canonical_json(question).decode())
        self.series.note_held(task, question)
        with self._database.transaction() as database:
            if not over_budget and self.series.approval(
                task, question
            ):  # it came while the budget was checked
                return "approved"
            row = *names, task.owner, task.title, since.isoformat()
            database.execute("INSERT OR IGNORE INTO approvals VALUES (?, ?, ?, ?, ?, NULL)", row)
            if (
                over_budget
                and database.execute("INSERT OR IGNORE INTO over_budget VALUES (?, ?)", names).rowcount
            ):
                database.execute(
                    f"UPDATE approvals SET decision = NULL {_ONE} AND decision = 'approved'", names
                )
                database.execute(
                    f"UPDATE OR REPLACE shown SET question = '' {_ONE}", names
                )  # now out of date
        return self._database.value(f"SELECT decision FROM approvals {_ONE}", *names)

    def is_approved(self, study: str, question: Question) -> bool:
        names = study, canonical_json(question).decode()
        return bool(self._database.value(f"SELECT decision = 'approved' FROM approvals {_ONE}", *names))

    def rejects(self, task: Task) -> bool:
        return self.is_rejected(task.study) or (task.series is not None and task.series in self._rejected())

    def is_rejected(self, study: str) -> bool:
        """A rejection holds for the whole study, whatever the policy has become."""
        return study in self._rejected() or bool(
            self._database.value("SELECT 1 FROM approvals WHERE study = ? AND decision = 'rejected'", study)
        )

    def rejected_here(self) -> list[str]:
        """Releases up to 0.5.0 kept these nowhere else."""
        rows = self._database.rows("SELECT DISTINCT study FROM approvals WHERE decision = 'rejected'")
        return [study for (study,) in rows]

    def was_held(self, study: str) -> bool:
        return bool(self._database.value("SELECT 1 FROM approvals WHERE study = ?", study))

    def listed(self) -> list[HeldStudy]:
        """The studies that wait."""
        rejected = self._rejected()
        return [held for held, _ in self._undecided("true") if held.study not in rejected]

    def note_shown(self, studies: Iterable[HeldStudy]) -> None:
        """One that has passed the budget since it was listed must be shown again."""
        with self._database.transaction() as database:
            for shown in studies:
                for held, question in self._undecided("study = ?", shown.study):
                    if held == shown:
                        database.execute("INSERT OR IGNORE INTO shown VALUES (?, ?)", (held.study, question))

    def held(self) -> list[HeldStudy]:
        """The studies that wait, which then count as shown to the hospital."""
        self.note_shown(studies := self.listed())
        return studies

    def _undecided(self, condition: str, *arguments: str) -> Iterator[tuple[HeldStudy, str]]:
        """Each with its question as it is stored."""
        for study, analyst, title, since, question, is_over in self._database.rows(
            "SELECT study, analyst, title, strftime('%Y-%m-%dT%H:%M:%S+00:00', since), question, "
            f"(study, question) IN over_budget FROM approvals WHERE decision IS NULL AND {condition} "
            "ORDER BY since, rowid",
            *arguments,
        ):
            asked = msgspec.json.decode(question, type=Question)
            yield HeldStudy(study, analyst, title, since, asked, bool(is_over)), question

    def waiting(self) -> set[str]:
        rows = self._database.rows("SELECT study FROM approvals WHERE decision IS NULL")
        return {study for (study,) in rows} - self._rejected()

    def decide(self, study: str, decision: Decision) -> bool:
        """Records a decision. Returns False if there is none to make. An approval can be taken back.

        An approval covers only a question that has been shown.
        """
        statement = "UPDATE approvals SET decision = ? WHERE study = ?"
        if decision == "approved":
            statement += " AND decision IS NULL AND (study, question) IN shown"
        return self._database.change(statement, decision, study) > 0

    def forget_undecided(self, study: str) -> None:
        self._database.change("DELETE FROM approvals WHERE study = ? AND decision IS NULL", study)
        self._database.change("DELETE FROM held_in WHERE study = ?", study, durable=False)
