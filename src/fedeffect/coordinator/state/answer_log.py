"""The entries of Score rounds on disk, one file for each. A line is a hash, a space and the JSON.

A line that is torn or damaged is skipped. One thread does all the writing, in order.
"""

import asyncio
import shutil
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from fedeffect.coordinator.state.answer_store import AnswerEntry, RoundKey
from fedeffect.exact.message import sha256
from fedeffect.ledger import Unavailable
from fedeffect.support.disk import sync_path
from fedeffect.support.threads import Threads


class FileAnswerLog:
    def __init__(self, folder: Path) -> None:
        self._folder, self._shelves = folder, folder / "shelves"
        folder.mkdir(parents=True, exist_ok=True)
        self._thread = Threads(1, "answer-log")

    def close(self) -> None:
        self._thread.shutdown()

    def read(self) -> Iterator[AnswerEntry]:
        return _entries(sorted(self._folder.glob("*.jsonl")))

    async def secure(self, entries: Sequence[AnswerEntry]) -> None:
        await self._write(self._path(entries[0].round), entries)

    async def add_to_shelf(self, entries: Sequence[AnswerEntry]) -> None:
        await self._write(self._shelves / entries[0].round.study / "copied.jsonl", entries)

    async def _write(self, path: Path, entries: Sequence[AnswerEntry]) -> None:
        try:
            await asyncio.wrap_future(self._thread.submit(_append, path, entries))
        except OSError as error:
            raise Unavailable(f"a coordinator's disk failed: {error.strerror}") from error

    def drop(self, round: RoundKey) -> None:
        self._thread.submit(self._path(round).unlink, missing_ok=True)

    def shelve(self, round: RoundKey) -> None:
        def move(shelf: Path) -> None:
            shelf.mkdir(parents=True, exist_ok=True)
            self._path(round).rename(shelf / f"{len(list(shelf.iterdir())):06d}.jsonl")

        self._thread.submit(move, self._shelves / round.study)

    async def shelved(self, round: RoundKey) -> list[AnswerEntry]:
        def read() -> list[AnswerEntry]:
            paths = [*sorted((self._shelves / round.study).glob("*.jsonl")), self._path(round)]
            return [entry for entry in _entries(paths) if entry.round == round]

        return await asyncio.wrap_future(self._thread.submit(read))

    async def shelved_studies(self) -> list[str]:
        return await asyncio.to_thread(lambda: [path.name for path in self._shelves.glob("*")])

    def clear_shelf(self, study: str) -> None:
        self._thread.submit(shutil.rmtree, self._shelves / study, ignore_errors=True)

    def _path(self, round: RoundKey) -> Path:
        return self._folder / f"{round.study}-{round.number}.jsonl"


def _append(path: Path, entries: Sequence[AnswerEntry]) -> None:
    for folder in reversed(path.parents[:3]):
        if not folder.is_dir():
            folder.mkdir()
            sync_path(folder.parent)
    with path.open("ab") as file:
        file.writelines(b"\n" + _line(msgspec.json.encode(entry)) for entry in entries)
    sync_path(path)
    sync_path(path.parent)


def _entries(paths: Iterable[Path]) -> Iterator[AnswerEntry]:
    for path in paths:
        with suppress(OSError):
            try:
                for line in path.read_bytes().splitlines():
                    content = line.partition(b" ")[2]
                    if line == _line(content):
                        yield msgspec.json.decode(content, type=AnswerEntry)
            except msgspec.ValidationError:  # an earlier protocol's, whose rounds no site answers
                path.unlink()


def _line(content: bytes) -> bytes:
    return sha256(content).encode() + b" " + content
