"""The store's tables, and every read of them."""

import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NoReturn

from msgspec import DecodeError, msgpack

from fedeffect.ledger.errors import Unavailable
from fedeffect.ledger.record import Record, fingerprint_of
from fedeffect.ledger.tasks import log

FORMAT = 2
_BUCKETS = "create table bucket(bucket integer primary key, total blob not null)"
SCHEMA = f"""
    begin;
    create table record(
        position integer primary key autoincrement, key text not null unique,
        bucket integer not null, fingerprint blob not null, body blob not null);
    create index by_bucket on record(bucket, key, fingerprint);
    create table pin(digest blob, position integer, primary key(digest, position)) without rowid;
    create table staged(bucket integer not null, fingerprint blob not null, body blob not null);
    create index staged_by_bucket on staged(bucket);
    create table mark(
        sealed integer not null, installed integer not null, checksum blob not null, origin blob not null);
    {_BUCKETS};
    insert into mark values(0, 0, zeroblob(16), x'');
    pragma user_version = {FORMAT};
    commit;
"""
FROM_FORMAT_1 = ("alter table mark add column origin blob not null default x''", _BUCKETS)

_DECODER = msgpack.Decoder(Record)
_FIRST_KEY, _LAST_CHARACTER = " ", "\U0010ffff"
_IN_RANGE = "from record where key != ? and key >= ? and key < ? and +position <= ?"


class StoreDamaged(Unavailable):
    """The store holds something other than what was written."""

    def __init__(self) -> None:
        super().__init__("this replica's records are damaged; restart it, and it copies the others'")


class Queries:
    """Queries on one connection. Every record is checked against its fingerprint."""

    def __init__(self, db: sqlite3.Connection) -> None:
        self.db = db
        self.damaged = False
        self.resting_at: int | None = None
        """The last position, cached, or None during a write. Most reads ask what is new, and nothing is."""

    def select(self, query: str, *arguments: object) -> list[Any]:
        try:
            return self.db.execute(query, arguments).fetchall()
        except sqlite3.OperationalError as error:
            raise Unavailable(f"the store cannot be read: {error}") from error
        except sqlite3.DatabaseError as error:
            self.damaged = True
            raise StoreDamaged from error

    def decode(self, fingerprint: bytes, body: bytes) -> Record:
        try:
            if fingerprint_of(body) == fingerprint:
                return _DECODER.decode(body)
        except (DecodeError, TypeError, UnicodeDecodeError):
            pass
        return self.fail()

    def records(self, clause: str, *arguments: object) -> list[Record]:
        return [self.decode(*row) for row in self.select(f"select fingerprint, body {clause}", *arguments)]

    def record(self, key: str) -> Record | None:
        return next(iter(self.records("from record where key = ?", key)), None)

    def check_gap(self, low: str, high: str) -> None:
        """Checks the entries of the index on either side of a search, from `low` to before `high`.

        An entry whose key has changed hides itself or misleads a search. Either way the search ends by it.
        """
        self.indexed("from record where key < ? order by key desc limit 1", low)
        self.indexed("from record where key >= ? order by key limit 1", high)

    def indexed(self, clause: str, *arguments: object) -> list[Record]:
        """As `records`, and each is checked against the key under which the index has it."""
        rows = self.select(f"select cast(key as blob), fingerprint, body {clause}", *arguments)
        records = [self.decode(fingerprint, body) for _, fingerprint, body in rows]
        if [key for key, _, _ in rows] != [record.key.encode() for record in records]:
            self.fail()
        return records

    def fail(self) -> NoReturn:
        self.damaged = True
        raise StoreDamaged

    def some_records(self, keys: Iterable[str], budget_bytes: int = 1 << 18) -> list[Record]:
        """The records of the first few keys: as many as cross a slow link in one call, and at least one."""
        found = []
        for key in keys:
            if (record := self.record(key)) is None:
                raise Unavailable(f"the record {key} is no longer here")
            found.append(record)
            budget_bytes -= record.size()
            if budget_bytes < 0:
                break
        return found

    def position_of(self, key: str) -> int | None:
        return next((p for (p,) in self.select("select position from record where key = ?", key)), None)

    def position(self) -> int:
        if (position := self.resting_at) is not None:
            return position
        return self.select("select max(position) from record")[0][0] or 0

    def after(self, position: int, limit: int = -1) -> list[tuple[int, str]]:
        if (last := self.resting_at) is not None and last <= position:
            return []
        query = "select position, key from record where position > ? order by position limit ?"
        return self.select(query, position, limit)

    def index(self, buckets: Sequence[int], up_to: int) -> dict[str, bytes]:
        query = "select key, fingerprint from record where bucket = ? and +position <= ?"
        return dict(row for bucket in buckets for row in self.select(query, bucket, up_to))

    def pinned(self, digest: str) -> bool:
        return bool(self.select("select 1 from pin where digest = ? limit 1", bytes.fromhex(digest)))

    def pins(self, shelf: str, after: str = "", limit: int = -1) -> list[str]:
        first, last = bytes.fromhex(after or f"{shelf}0"), bytes.fromhex(shelf.ljust(64, "f"))
        query = "select distinct digest from pin where digest > ? and digest <= ? order by digest limit ?"
        return [digest.hex() for (digest,) in self.select(query, first, last, limit)]

    def latest_pins(self, limit: int) -> list[str]:
        """About this many of the files that the latest records need."""
        needed: list[str] = []
        for record in self.records("from record order by position desc limit ?", limit):
            needed += filter(self.pinned, record.needs()[: max(limit - len(needed), 0)])
        return needed


@dataclass(frozen=True)
class StoreView:
    """The records up to a position. All are durable, so no later epoch removes or moves them."""

    rows: Queries
    position: int

    def get(self, key: str) -> bytes | None:
        found = self.rows.indexed("from record where key = ? and position <= ?", key, self.position)
        if not found:
            self.rows.check_gap(key, key)
        return found[0].value if found else None

    def _range(self, prefix: str, after: str = "", before: str | None = None) -> tuple[object, ...]:
        end = prefix + _LAST_CHARACTER
        self.rows.check_gap(low := max(prefix, _FIRST_KEY, after), high := min(end, before or end))
        return after, low, high, self.position

    def scan(
        self, prefix: str, *, after: str | None = None, limit: int | None = None, reverse: bool = False
    ) -> list[tuple[str, bytes]]:
        bounds = self._range(prefix, before=after) if reverse else self._range(prefix, after or "")
        clause = f"{_IN_RANGE} order by key {'desc' if reverse else 'asc'} limit ?"
        return [(r.key, r.value) for r in self.rows.indexed(clause, *bounds, -1 if limit is None else limit)]

    def keys(self, prefix: str) -> list[str]:
        return [k for (k,) in self.rows.select(f"select key {_IN_RANGE} order by key", *self._range(prefix))]

    def count(self, prefix: str) -> int:
        return self.rows.select(f"select count(*) {_IN_RANGE}", *self._range(prefix))[0][0]

    def records_since(self, position: int) -> Iterator[tuple[str, bytes]]:
        clause = "from record where position > ? and position <= ? and +key >= ? order by position"
        for after in range(position, self.position, at_once := 32):
            page = self.rows.records(clause, after, min(after + at_once, self.position), _FIRST_KEY)
            yield from ((record.key, record.value) for record in page)

    def lacks(self, key: str) -> NoReturn:
        log.error("the records are damaged: %s has gone", key)
        self.rows.fail()

    def added_since(self, position: int) -> list[str]:
        return [key for at, key in self.rows.after(position) if at <= self.position and key >= _FIRST_KEY]
