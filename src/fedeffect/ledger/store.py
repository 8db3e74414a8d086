"""One replica's records, and the fence that keeps old epochs out of them."""

import sqlite3
from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager
from functools import reduce
from operator import xor

from msgspec import Struct, msgpack
from msgspec.structs import replace

from fedeffect.ledger.epoch import Epoch, Farewell, Standing
from fedeffect.ledger.errors import DiskFull, Unavailable
from fedeffect.ledger.inspection import stored_sums
from fedeffect.ledger.record import RELEASE, Record, bucket_of, fingerprint_of
from fedeffect.ledger.rows import Queries, StoreDamaged
from fedeffect.ledger.timeline import Timeline, name_of
from fedeffect.support.sqlite import lacks_room

MOST_SEALS = 64
"""A store that seals more epochs than this, and installs none, stops listing them. It is a judgement."""


class Origin(Struct, frozen=True):
    """Where a store's records come from. Until its first start, and in format 1, it has no timeline."""

    timeline: Timeline = ()
    replicas: int = 0
    restored: bool = False
    voters: tuple[str, ...] = ()
    seals: tuple[str, ...] | None = None

    def sealing(self, nonce: str) -> "Origin":
        if self.seals is None or len(self.seals) >= MOST_SEALS:
            return replace(self, seals=None)
        return replace(self, seals=(*self.seals, name_of(nonce)))


class Store:
    """A replica's SQLite store. Methods that write, or read an epoch's first records, run through `Disk`.

    That makes each atomic with its check of the fence. Others read through `rows` on the event loop and
    check the fence afterwards, so that no reader waits behind an fsync.
    """

    def __init__(self, writer: sqlite3.Connection, reader: sqlite3.Connection, ticket: str) -> None:
        self._db, self._own, self.rows = writer, Queries(writer), Queries(reader)
        self.ticket = ticket
        self.presumed: tuple[str, ...] = ()
        """The voters according to this replica's settings, for a store that names none."""
        self.network = ""
        """The name that a ledger would take if it were begun now."""
        self.listed = False
        """It holds the record of the list that this replica has been given."""
        ((self.sealed, self.installed, checksum, origin),) = self._own.select("select * from mark")
        self.trusted = False
        self.gone = False
        """Its files are no longer where the next run would look for them."""
        self.nonce: str | None = None
        """The epoch that was last sealed in this run."""
        self.base = 0
        """The position of the last of the installed epoch's first records."""
        self._sums = stored_sums(writer)
        """For each bucket, the exclusive or of its fingerprints."""
        if _checksum(self._sums, self.sealed, self.installed, origin) != checksum:
            raise StoreDamaged
        self._base_sums = self._sums
        self.origin = msgpack.decode(origin, type=Origin) if origin else Origin()
        self._found_as = self._state()
        self._farewells: tuple[Farewell, ...] = ()
        self._has_left = False

    def standing(self) -> Standing:
        trusted, installed, origin = self.trusted, self.installed, self.origin  # the reverse of `install`
        voters = origin.voters if origin.voters and not origin.restored else self.presumed
        seals = None if origin.restored else origin.seals
        native = origin.timeline[:1] == (self.network,)
        return Standing(
            self.ticket,
            self.sealed,
            installed,
            trusted,
            origin.timeline,
            origin.restored,
            voters,
            seals,
            native,
            self.listed,
            self._found_as,
            self._farewells,
        )

    def _state(self) -> bytes:
        return fingerprint_of(
            msgpack.encode((self.sealed, self.installed, self.origin, [*map(hex, self._sums)]))
        )

    def leave(self, nonce: str) -> bytes:
        """Refuses every epoch from now on, and gives the state that the next run should find."""
        self.check_installed(nonce)
        self.nonce, self._has_left = None, True
        return self._state()

    def keep(self, nonce: str, farewell: Farewell) -> None:
        """Only in the epoch that the other has left, so that this store sees the seals of all later ones."""
        self.check_installed(nonce)
        self._farewells = *(each for each in self._farewells if each.name != farewell.name), farewell

    def progress(self) -> tuple[int, int, int]:
        """It only ever grows."""
        return self.sealed, self.installed, self._own.position()

    @property
    def damaged(self) -> bool:
        return self.rows.damaged or self._own.damaged

    @property
    def sound(self) -> bool:
        return not (self.damaged or self.gone)

    def check_sound(self) -> None:
        if self.damaged:
            raise StoreDamaged
        if self.gone:
            raise Unavailable("its data folder has gone; put it back, or restart the coordinator without it")

    def check_sealed(self, nonce: str) -> None:
        self.check_sound()
        if nonce != self.nonce:
            raise Unavailable("the epoch has changed")

    def check_installed(self, nonce: str) -> None:
        if self.installed != self.sealed:
            raise Unavailable("catching up")
        self.check_sealed(nonce)

    @contextmanager
    def _transaction(self, sealed: int, installed: int, origin: Origin | None = None) -> Iterator[list[int]]:
        """Commits with an fsync. Memory changes only once the disk has."""
        sums, described = self._sums.copy(), msgpack.encode(origin := origin or self.origin)
        self.rows.resting_at = None
        try:
            with self._db:
                yield sums
                save_sums(self._db, sums, self._sums)
                marks = sealed, installed, _checksum(sums, sealed, installed, described), described
                self._db.execute("update mark set sealed = ?, installed = ?, checksum = ?, origin = ?", marks)
        except sqlite3.OperationalError as error:
            kind = DiskFull if lacks_room(error) else Unavailable
            raise kind(f"the store cannot be written: {error}") from error
        except sqlite3.DatabaseError as error:
            self._own.damaged = True
            raise StoreDamaged from error
        self._sums, self.origin = sums, origin
        self.rows.resting_at = self._own.position()

    def found(self) -> None:
        """Declares a blank store to be a new network's, whose first epoch holds no records."""
        with self._transaction(1, 1):
            pass
        self.sealed = self.installed = 1

    def describe(self, origin: Origin) -> None:
        with self._transaction(self.sealed, self.installed, origin):
            pass

    def seal(
        self,
        number: int,
        nonce: str,
        ticket: str | None,
        straight_from: str | None = None,
        proposal: Epoch | None = None,
    ) -> Standing:
        """Refuses every other epoch up to this number, from now on."""
        if proposal:
            self._farewells = tuple(filter(None, (each.after(proposal) for each in self._farewells)))
        if nonce != self.nonce:
            if straight_from:
                self.check_installed(straight_from)
            if number <= self.sealed or ticket != self.ticket or self._has_left:
                raise Unavailable("the epoch is too old, or was meant for an earlier run")
            with self._transaction(number, self.installed, self.origin.sealing(nonce)):
                pass
            self.nonce = None  # the event loop must never see the new nonce with the old numbers
            self.sealed, self.nonce = number, nonce
        self.check_sealed(nonce)
        return self.standing()

    def first_sums(self, nonce: str) -> bytes:
        """Each bucket's hash: of the sealed store or, once it is installed, of the epoch's first records."""
        self.check_sealed(nonce)
        sums = self._base_sums if self.installed == self.sealed else self._sums
        return b"".join(total.to_bytes(16) for total in sums)

    def first_index(self, nonce: str, buckets: Sequence[int]) -> dict[str, bytes]:
        """The keys and fingerprints behind `first_sums`. They are checked against those hashes, so that a
        store that has lost a record cannot spread the loss."""
        self.check_sealed(nonce)
        is_installed = self.installed == self.sealed
        index = self._own.index(buckets, self.base if is_installed else self._own.position())
        sums = self._base_sums if is_installed else self._sums
        if reduce(xor, [*map(int.from_bytes, index.values()), *(sums[bucket] for bucket in buckets)], 0):
            self._own.damaged = True
            raise StoreDamaged
        return index

    def stage(self, records: Collection[Record]) -> None:
        """Keeps records aside for `install`, so that a long catch-up needs little memory and can resume."""
        with self._transaction(self.sealed, self.installed):
            rows = [(bucket_of(r.key), r.fingerprint(), msgpack.encode(r)) for r in records]
            self._db.executemany("insert into staged values(?, ?, ?)", rows)

    def staged(self, buckets: Sequence[int]) -> list[Record]:
        return [r for bucket in buckets for r in self._own.records("from staged where bucket = ?", bucket)]

    def install(self, nonce: str, origin: Origin, drop: Sequence[str], add: Sequence[bytes]) -> None:
        """Replaces the records with the epoch's first ones, in one transaction."""
        self.check_sealed(nonce)
        if self.installed == self.sealed:
            return
        with self._transaction(self.sealed, self.sealed, origin) as sums:
            for key in drop:
                self._delete(key, sums)
            lacking = set(add)
            for fingerprint, body in self._db.execute("select fingerprint, body from staged"):
                if fingerprint in lacking:
                    lacking.remove(fingerprint)
                    self._insert(self._own.decode(fingerprint, body), sums)
            if lacking:
                raise Unavailable("some staged records have gone")
            self._db.execute("delete from staged")
        self.base, self._base_sums = self._own.position(), self._sums
        self.installed, self.trusted = self.sealed, True

    def put(self, nonce: str, records: Sequence[Record]) -> list[Record]:
        """Returns the records that were new."""
        self.check_installed(nonce)
        new: dict[str, Record] = {}
        for record in records:
            if (self._own.record(record.key) or new.setdefault(record.key, record)) != record:
                raise AssertionError(f"the arbiter chose two values for {record.key} in one epoch")
        if new:
            with self._transaction(self.sealed, self.installed) as sums:
                for record in new.values():
                    self._insert(record, sums)
        return list(new.values())

    def _insert(self, record: Record, sums: list[int]) -> None:
        bucket, fingerprint = bucket_of(record.key), record.fingerprint()
        row = record.key, bucket, fingerprint, msgpack.encode(record)
        self._db.execute("insert into record(key, bucket, fingerprint, body) values(?, ?, ?, ?)", row)
        sums[bucket] ^= int.from_bytes(fingerprint)
        if record.needs() or record.key.startswith(RELEASE):
            self._repin(record.key)

    def _delete(self, key: str, sums: list[int]) -> None:
        record = self._own.record(key)
        assert record is not None
        self._pin(key, record.needs(), ())
        self._db.execute("delete from record where key = ?", [key])
        sums[bucket_of(key)] ^= int.from_bytes(record.fingerprint())
        self._repin(key)

    def _repin(self, changed: str) -> None:
        """Keeps `pin` equal to the files that the records need, as a record or its release comes or goes."""
        key = changed.removeprefix(RELEASE)
        if (record := self._own.record(key)) and record.needs():
            released = self._own.position_of(RELEASE + key) is not None
            self._pin(key, record.working_files if released else (), record.needs(released=released))

    def _pin(self, key: str, lift: Sequence[str], place: Sequence[str]) -> None:
        position = self._own.position_of(key)
        for digests, statement in (
            (lift, "delete from pin where digest = ? and position = ?"),
            (place, "insert or ignore into pin values(?, ?)"),
        ):
            self._db.executemany(statement, [(bytes.fromhex(digest), position) for digest in digests])


def save_sums(db: sqlite3.Connection, sums: Sequence[int], before: Sequence[int]) -> None:
    changed = [
        (n, new.to_bytes(16)) for n, (new, old) in enumerate(zip(sums, before, strict=True)) if new != old
    ]
    db.executemany("replace into bucket values(?, ?)", changed)


def _checksum(sums: Sequence[int], sealed: int, installed: int, origin: bytes) -> bytes:
    described = int.from_bytes(fingerprint_of(origin)) if origin else 0
    return (reduce(xor, sums) ^ sealed << 64 ^ installed ^ described).to_bytes(16)
