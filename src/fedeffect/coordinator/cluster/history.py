"""Sums up what a ledger has acknowledged in a mark of a few bytes, and tells whether a ledger has it all.

Records have no order that replicas share, but between two starts from disks they are only ever added. So a
start and a count of records stand for every record so far. Each start notes the count that it found, and
later writes cannot make up for a lost one. journal/marks-of-whole-histories.md has the reasons.

    marks/ERA/start/FORK   how many starts and lasting records the ledger had when it started from disks
"""

import asyncio
from collections.abc import Iterable
from itertools import islice
from typing import NamedTuple

from msgspec import json

from fedeffect.coordinator.cluster.eras import MARKS
from fedeffect.coordinator.services.network import CERTIFICATES
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.archive import ARCHIVE
from fedeffect.coordinator.state.ledger_cache import PAGE
from fedeffect.ledger import View
from fedeffect.ledger.record import fingerprint_of
from fedeffect.wire.network_api import Revocation

_UPKEEP = (
    ARCHIVE,
    CERTIFICATES,
    MARKS,
    records.AGES,
    records.BATCHES,
    records.COMMITTEES,
    records.CONFIRMED,
    records.FENCED,
    records.LISTS,
    records.NETWORKS,
    records.RAN_ON,
    records.RENEWED,
    records.RESTORED,
    records.TIDIED,
    records.TURNS,
    records.WATCHED,
    records.WITNESSES,
)
"""Old disks write these by themselves, and the latest disks may yet take their place. Members hold counts
that follow from this list, so no kind of record that has been stored may join or leave it."""


class Mark(NamedTuple):
    """Up to release 0.5.0 it had only the first four fields."""

    key: str
    """The lasting record that came last, if there is any."""
    fingerprint: bytes
    voters: int
    listed: str = ""
    """The key of the latest list of coordinators. Homes write a lost list again, so any as late will do."""
    lasting: int = 0
    start: str = ""
    """The key of the last start after which a lasting record was written."""
    decisions: int = 0
    decision: str = ""
    """The key of the last one. Homes write lost decisions again too, so these prove nothing else."""


class _Start(NamedTuple):
    number: int
    lasting: int


class History:
    """That of one era, as far as it has been read."""

    def __init__(self, prefix: str, list_prefix: str) -> None:
        self._notice, self._start_prefix, self._list_prefix = (
            prefix + "notice",
            prefix + "start/",
            list_prefix,
        )
        self._position, self._mark = 0, Mark("", b"", 0)
        self._starts: dict[str, _Start] = {}
        self._has_notice = self._has_news = False

    async def load(self, view: View) -> None:
        """As `read`, with rests for other work."""
        unread = view.records_since(self._position)
        while page := [*islice(unread, PAGE)]:
            self._take(page)
            await asyncio.sleep(0)
        self._position = view.position

    def read(self, view: View) -> None:
        if view.position > self._position:
            self._take([*view.records_since(self._position)])
            self._position = view.position

    def missing_start(self, fork: str) -> tuple[str, bytes] | None:
        """The record that this start needs before any mark is given, unless it has been read."""
        if (key := self._start_prefix + fork) in self._starts:
            return None
        return key, json.encode(_Start(len(self._starts), self._mark.lasting))

    def mark(self) -> Mark | None:
        """None until the era has acknowledged something: disks from before an upgrade begin one unasked."""
        before = ((each, key) for key, each in self._starts.items() if each.lasting < self._mark.lasting)
        _, start = max(before, default=(None, ""))
        return self._mark._replace(start=start) if start or self._has_news else None

    def has(self, mark: Mark, view: View) -> bool:
        self.read(view)
        if mark.listed.startswith(self._list_prefix) and mark.listed > self._mark.listed:
            return False
        if any(key and view.get(key) is None for key in (mark.key, mark.start, mark.decision)):
            return False
        if mark.key and fingerprint_of(view.get(mark.key) or b"") != mark.fingerprint:
            return False
        return mark.decisions <= self._mark.decisions and mark.lasting <= self._kept_from(mark.start)

    def _kept_from(self, start: str) -> int:
        """How many lasting records there were when the run that began with this start had ended."""
        number = self._starts[start].number if start else -1
        later = (each.lasting for each in self._starts.values() if each.number > number)
        return min(later, default=self._mark.lasting)

    def _take(self, added: Iterable[tuple[str, bytes]]) -> None:
        for key, value in added:
            mark = self._mark
            if key == self._notice:
                self._has_notice = True
            elif key.startswith(self._start_prefix):
                self._starts[key] = json.decode(value, type=_Start)
            elif key.startswith(self._list_prefix):
                self._mark = mark._replace(listed=max(key, mark.listed))
            elif key.startswith(records.DECISIONS):
                self._mark = mark._replace(decision=key, decisions=mark.decisions + 1)
                self._has_news = self._has_notice
            elif _is_lasting(key, value):
                self._mark = mark._replace(
                    key=key, fingerprint=fingerprint_of(value), lasting=mark.lasting + 1
                )
                self._has_news = self._has_notice


def _is_lasting(key: str, value: bytes) -> bool:
    if key.startswith(records.STAGES):
        return records.decode_stage(value).state != "pending"
    if key.startswith(records.REVOKED):
        return json.decode(value, type=Revocation).reason != records.RESTATED
    return not key.startswith(_UPKEEP)
