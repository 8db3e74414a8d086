"""One approval for a whole series, such as a screen of hundreds of pairs.

The site works out the series' questions from its file, and shows them to the hospital. An approval covers
just those, from that analyst, whatever series a coordinator says that a study is in.
"""

from collections.abc import Iterable, Mapping
from typing import Any, Literal

import msgspec

from fedeffect.exact.message import canonical_json, sha256
from fedeffect.site.database import Database
from fedeffect.study.model import Question, StudyError
from fedeffect.study.series import parse_series
from fedeffect.wire.site_api import Task

_WAITING = (
    "held_in JOIN in_series USING (series, digest) JOIN approvals USING (study, question) "
    "WHERE series = ?1 AND decision IS NULL AND analyst = (SELECT analyst FROM series WHERE id = ?1)"
)
_RELEASE = f"DELETE FROM approvals WHERE (study, question) IN (SELECT study, question FROM {_WAITING})"


class HeldSeries(msgspec.Struct, frozen=True):
    series: str
    analyst: str
    file: dict[str, Any]
    studies: int
    held: tuple[str, ...]
    """The ids of those that wait now."""
    over_budget: bool
    """One of those passes the budget, so an approval lets all of them pass it."""
    members: tuple[tuple[str, Question], ...]
    """The name and the question of each study that an approval would cover."""

    def covers(self, study: str, question: Question) -> bool:
        return study in self.held and any(question == each for _, each in self.members)


class SeriesApprovals:
    def __init__(self, database: Database) -> None:
        self._database = database

    def is_known(self, series: str) -> bool:
        return bool(self._database.value("SELECT 1 FROM series WHERE id = ?", series))

    def learn(self, task: Task, file: Mapping[str, Any] | None) -> None:
        """The first file under an id stands. If it is missing or unsound, the studies are held singly."""
        digests = {_digest(question) for _, question in _members(file)}
        with self._database.transaction() as database:
            row = task.series, task.owner, msgspec.json.encode(file).decode()
            if database.execute("INSERT OR IGNORE INTO series VALUES (?, ?, ?, NULL, 0)", row).rowcount:
                database.executemany(
                    "INSERT INTO in_series VALUES (?, ?)", [(task.series, each) for each in digests]
                )

    def note_held(self, task: Task, question: Question) -> None:
        if task.series:
            row = task.study, canonical_json(question).decode(), task.series, _digest(question)
            self._database.change("INSERT OR REPLACE INTO held_in VALUES (?, ?, ?, ?)", *row)

    def approval(self, task: Task, question: Question) -> Literal["within budget", "over budget"] | None:
        """What the hospital was shown, if it has approved a series that has this question."""
        if task.series is None:
            return None
        shown_over = self._database.value(
            "SELECT shown_over FROM series JOIN in_series ON series = id "
            "WHERE id = ? AND analyst = ? AND digest = ? AND is_approved",
            *(task.series, task.owner, _digest(question)),
        )
        return None if shown_over is None else "over budget" if shown_over else "within budget"

    def listed(self) -> list[HeldSeries]:
        """Those that wait. If an earlier release read a file otherwise, its studies are held singly."""
        found = []
        for series, analyst, text in self._database.rows(
            "SELECT id, analyst, file FROM series WHERE NOT is_approved"
        ):
            flagged = f"SELECT study, (study, question) IN over_budget FROM {_WAITING}"
            if not (waiting := dict(self._database.rows(flagged, series))):
                continue
            members = _members(file := msgspec.json.decode(text))
            digests = self._database.rows("SELECT digest FROM in_series WHERE series = ?", series)
            if {*digests} == {(_digest(question),) for _, question in members}:
                is_over = any(waiting.values())
                found.append(HeldSeries(series, analyst, file, len(digests), (*waiting,), is_over, members))
        return found

    def note_shown(self, series: Iterable[HeldSeries]) -> None:
        for each in series:
            self._database.change(
                "UPDATE series SET shown_over = ? WHERE id = ? AND NOT is_approved",
                *(each.over_budget, each.series),
            )

    def held(self) -> list[HeldSeries]:
        """Those that wait, which then count as shown."""
        self.note_shown(series := self.listed())
        return series

    def approve(self, series: str) -> bool:
        """Returns False unless it has been shown, and waits."""
        statement = (
            "UPDATE series SET is_approved = 1 WHERE id = ? AND shown_over NOT NULL AND NOT is_approved"
        )
        with self._database.transaction() as database:
            if is_new := database.execute(statement, (series,)).rowcount > 0:
                database.execute(_RELEASE, (series,))
        return is_new

    def release(self, series: str) -> None:
        """Its held studies are judged afresh."""
        self._database.change(_RELEASE, series)


def _members(file: Mapping[str, Any] | None) -> tuple[tuple[str, Question], ...]:
    try:
        return tuple((member.name, member.study.question()) for member in parse_series(file or {}))
    except StudyError:
        return ()


def _digest(question: Question) -> str:
    return sha256(canonical_json(question))
