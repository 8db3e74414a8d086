"""A write-once record, and the hashes by which two stores find where they differ."""

import hashlib
import re
import zlib

from msgspec import Struct, msgpack

from fedeffect.ledger.interface import MAX_FILES, MAX_KEY_BYTES, MAX_VALUE_BYTES

BUCKETS = 1024
"""Records are grouped by a hash of their key, and stores compare a hash for each group. It is part of the
stored format."""

RELEASE = "\x01"
"""`RELEASE + key` is the record that frees `key`'s working files. It sorts before every user's key."""

DIGEST = re.compile("[0-9a-f]{64}")


class Record(Struct, frozen=True, array_like=True):
    key: str
    value: bytes
    files: tuple[str, ...] = ()
    working_files: tuple[str, ...] = ()

    def fingerprint(self) -> bytes:
        return fingerprint_of(msgpack.encode(self))

    def size(self) -> int:
        """About how many bytes it takes in a message."""
        return len(self.key) + len(self.value) + 66 * len(self.needs())

    def needs(self, *, released: bool = False) -> tuple[str, ...]:
        return self.files if released else self.files + self.working_files


def fingerprint_of(body: bytes) -> bytes:
    return hashlib.sha256(body).digest()[:16]


def bucket_of(key: str) -> int:
    """A record shares its bucket with its release, so one bucket tells which files are still needed."""
    return zlib.crc32(key.removeprefix(RELEASE).encode()) % BUCKETS


def check_digest(digest: str) -> str:
    if not DIGEST.fullmatch(digest):
        raise ValueError(f"{digest[:80]!r} is not a SHA-256 in lower-case hexadecimal")
    return digest


def check_record(record: Record) -> Record:
    if not (record.key.isprintable() and 0 < len(record.key.encode()) <= MAX_KEY_BYTES):
        raise ValueError(f"a key must be 1 to {MAX_KEY_BYTES} bytes of printable text")
    if len(record.value) > MAX_VALUE_BYTES:
        raise ValueError(f"the value of {record.key} exceeds {MAX_VALUE_BYTES} bytes; store it as a file")
    if len(record.needs()) > MAX_FILES:
        raise ValueError(f"{record.key} names more than {MAX_FILES} files")
    for digest in record.needs():
        check_digest(digest)
    return record
