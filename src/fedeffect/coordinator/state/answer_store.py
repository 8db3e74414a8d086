"""The answers to open rounds. Every coordinator hears of them all, so any of them can close any round.

The answer store is not the ledger: if every copy of an answer is lost, its site is asked again. What counts
in the end is the participant list, which is written once, and names one answer for each site.
"""

from bisect import bisect_right
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import NamedTuple, Protocol

import msgspec
from msgspec.structs import replace

from fedeffect.coordinator.state.packs import Slice, Slices
from fedeffect.coordinator.state.records import Answer
from fedeffect.wire.committee import Parcel


class RoundKey(NamedTuple):
    """Names a round. It includes the request, since a restored ledger may plan the same round afresh."""

    study: str
    number: int
    request: str


class AnswerEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A later `revision` replaces an earlier one. No answer means that its summary's file was lost."""

    round: RoundKey
    site: str
    answer: Answer | None
    revision: int = 0
    computed_s: float = 0.0
    """As the site reported it. It only decides whom rounds wait for, so the ledger never holds it."""
    parcel: Parcel | None = None
    """The envelopes of a sealed summary. They go when the round is over, and then no key can open it.
    Gossip leaves them out, so a coordinator that was not sent the answer must ask for them."""
    slice: Slice | None = None
    """Where its summary is, unless that is a file of its own."""

    @property
    def summary(self) -> str | None:
        return self.answer.summary if self.answer else None

    @property
    def file(self) -> str | None:
        return self.slice.pack if self.slice else self.summary

    def says_the_same(self, other: "AnswerEntry | None") -> bool:
        return bool(self.answer and other and other.answer and self.answer.says_the_same(other.answer))

    def outranks(self, other: "AnswerEntry") -> bool:
        if self.revision != other.revision:
            return self.revision > other.revision
        if self.answer == other.answer:
            return False
        return msgspec.json.encode(self.answer) > msgspec.json.encode(other.answer)


def slices_of(entries: Iterable[AnswerEntry]) -> Slices:
    return {entry.summary: entry.slice for entry in entries if entry.summary and entry.slice}


class AnswerLog(Protocol):
    """Keeps the entries of Score rounds over a restart."""

    def read(self) -> Iterable[AnswerEntry]: ...

    async def secure(self, entries: Sequence[AnswerEntry]) -> None:
        """They are all of one round. Durably, or raises `Unavailable`."""

    def drop(self, round: RoundKey) -> None: ...

    def shelve(self, round: RoundKey) -> None:
        """Keeps the round's entries so far for `shelved` alone. A later version may need their envelopes."""

    async def add_to_shelf(self, entries: Sequence[AnswerEntry]) -> None:
        """As `secure`, for `shelved` alone."""

    async def shelved(self, round: RoundKey) -> list[AnswerEntry]: ...

    async def shelved_studies(self) -> list[str]: ...

    def clear_shelf(self, study: str) -> None: ...


class AnswerStore:
    def __init__(self, answer_log: AnswerLog, on_change: Callable[[AnswerEntry], None]) -> None:
        self.log, self._on_change = answer_log, on_change
        self._rounds: dict[RoundKey, dict[str, AnswerEntry]] = {}
        self._log: list[tuple[int, AnswerEntry]] = []
        self.position = 0
        for entry in answer_log.read():
            self._keep(entry)

    def entries(self, round: RoundKey) -> Mapping[str, AnswerEntry]:
        return self._rounds.get(round, {})

    def take(self, entry: AnswerEntry) -> AnswerEntry:
        """Keeps the answer unless its site has given another, and returns the one that it now holds."""
        held = self.entries(entry.round).get(entry.site)
        if held is None or held.revision < entry.revision or held.answer == entry.answer:
            self.settle(entry)
        return self._rounds[entry.round][entry.site]

    def settle(self, entry: AnswerEntry) -> None:
        """If two coordinators have each taken another answer from one site, all come to hold the same one."""
        if self._keep(entry):
            self._on_change(entry)

    def lose(self, round: RoundKey, files: Collection[str]) -> bool:
        """Asks again for the summaries that no coordinator can find, and says whether there were any."""
        lost = [entry for entry in self.entries(round).values() if entry.file in files]
        for entry in lost:
            self.settle(AnswerEntry(round, entry.site, None, entry.revision + 1))
        return bool(lost)

    def since(self, position: int, most_bytes: int) -> tuple[int, list[AnswerEntry]]:
        """The position to ask from next, and a page of the entries after this one."""
        page = []
        for index in range(bisect_right(self._log, position, key=lambda e: e[0]), len(self._log)):
            at, entry = self._log[index]
            if entry.site in self.entries(entry.round):
                page.append(entry)
                if (most_bytes := most_bytes - len(msgspec.msgpack.encode(entry))) <= 0:
                    return at, page
        return self.position, page

    def files(self) -> set[str]:
        return {entry.file for entries in self._rounds.values() for entry in entries.values() if entry.file}

    def prune(
        self, is_over: Callable[[RoundKey], bool], absent_from: Callable[[RoundKey], Collection[str] | None]
    ) -> None:
        """`absent_from` gives the sites that a round's latest version lacks, if it has one."""
        for key, entries in list(self._rounds.items()):
            absent = absent_from(key)
            if is_over(key):
                self.log.drop(key)
            elif absent and not any(site in entries for site in absent):
                self.log.shelve(key)
            else:
                continue
            del self._rounds[key]
        if len(self._log) > 2 * sum(map(len, self._rounds.values())):  # or each round would copy it all
            self._log = [(at, entry) for at, entry in self._log if entry.site in self.entries(entry.round)]

    def _keep(self, entry: AnswerEntry) -> bool:
        entries = self._rounds.setdefault(entry.round, {})
        held = entries.get(entry.site)
        if held is not None and not entry.outranks(held):
            if (
                entry.parcel
                and not held.parcel
                and (held.revision, held.answer) == (entry.revision, entry.answer)
            ):
                entries[entry.site] = replace(held, parcel=entry.parcel)
            return False
        entries[entry.site] = entry
        self.position += 1
        self._log.append((self.position, replace(entry, parcel=None)))
        return True
