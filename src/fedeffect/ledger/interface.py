"""What the ledger offers a coordinator: write-once records and content-addressed files."""

from collections.abc import AsyncIterable, Collection, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, NoReturn, Protocol

if TYPE_CHECKING:
    from fedeffect.ledger.mesh import Mesh

# Generous bounds on one record, by judgement, so that it always fits in a message between replicas.
MAX_KEY_BYTES = 512
MAX_VALUE_BYTES = 512 * 1024
MAX_FILES = 8192


@dataclass(frozen=True)
class ReplicaStatus:
    """One replica's view of the network, for health checks and for sharing out work. It may be stale, so
    safety must never depend on it."""

    name: str
    replicas: tuple[str, ...]
    serving: tuple[str, ...]
    """The replicas that this one believes to be serving, itself included. Empty while it is not."""
    epoch: int
    waiting_for: str | None
    """Why this replica is not serving, as a sentence."""
    write_s: float = 0.0
    """The quickest of its last few writes of records. One stall does not show in it, but a slow disk does."""
    network: str = ""
    """The name under which its ledger was first started. Empty on a blank disk."""
    fault: str | None = None
    """What is wrong with its disk. It may be serving, but could not stand in for another."""
    catching_up: Mapping[str, str] = field(default_factory=dict)
    """How far each of the others has got, if it is catching up."""


class View(Protocol):
    """A snapshot that holds only durable records. Reading it is local, and never waits."""

    @property
    def position(self) -> int:
        """Grows whenever a record is added. It has meaning only within this process."""

    def get(self, key: str) -> bytes | None: ...

    def scan(
        self, prefix: str, *, after: str | None = None, limit: int | None = None, reverse: bool = False
    ) -> list[tuple[str, bytes]]:
        """Records in key order. `after` is the last key of the page before, in either direction."""

    def keys(self, prefix: str) -> list[str]:
        """Keys in order, without the cost of their values."""

    def count(self, prefix: str) -> int: ...

    def records_since(self, position: int) -> Iterator[tuple[str, bytes]]:
        """The records that a view at `position` lacked, in the order that this replica added them."""

    def lacks(self, key: str) -> NoReturn:
        """Reports that a record which an earlier view held has gone. The replica stops, as damaged."""

    def added_since(self, position: int) -> list[str]:
        """The keys that a view at `position` lacked. Their order differs between replicas."""


class Ledger(Protocol):
    """Every coroutine may raise `Unavailable`, after waiting briefly for the trouble to pass."""

    @property
    def mesh(self) -> "Mesh":
        """The calls between replicas, which carry a coordinator's own requests too."""

    @property
    def era(self) -> str:
        """Names the last restore on the way to its history."""

    @property
    def fork(self) -> str:
        """Names the last start that rested on disks alone. That of a restore has its era's name."""

    @property
    def has_retracted(self) -> bool:
        """Whether it has left a wrong history, or dropped a record, that a view of this run held.

        It then takes no write until it is opened again.
        """

    async def create(
        self, key: str, value: bytes, files: Collection[str] = (), working_files: Collection[str] = ()
    ) -> bytes:
        """Creates the record unless the key has one, and returns the value that the key has for ever.

        By then the winning record and its files are on a majority's disks. `files` are kept for
        good, and `working_files` until `release(key)`. Raises `MissingFile` if one cannot be found.
        """

    async def view(self) -> View:
        """Holds every record that any replica had acknowledged or shown when this call began.

        Concurrent callers share one round trip to a majority.
        """

    async def view_of(self, *prefixes: str) -> View:
        """As `view` for keys with these prefixes; others may be missing. It waits for no other write."""

    async def view_after(self, position: int) -> View:
        """Waits until some record is newer than `position`, then returns a view."""

    async def get(self, key: str) -> bytes | None:
        """`(await view()).get(key)`."""

    async def scan(self, prefix: str) -> list[tuple[str, bytes]]:
        """`(await view()).scan(prefix)`."""

    async def put_file(self, content: bytes | AsyncIterable[bytes]) -> str:
        """Stores a file on this replica's disk, and returns its SHA-256.

        Only `create` makes it safe.
        """

    async def read_file(self, digest: str) -> bytes:
        """The file, checked against its hash, from a peer if need be. Raises `MissingFile`."""

    async def small_files(self, digests: Collection[str]) -> dict[str, bytes]:
        """The contents of those that are small, and are sound on this replica."""

    async def file_path(self, digest: str) -> Path:
        """As `read_file`, but leaves the checked file on disk for streaming or for another process."""

    async def file_paths(self, digests: Collection[str], *, checked: bool = True) -> dict[str, Path]:
        """As `file_path`, for many at once. `MissingFile` names all that are lost.

        Unless they are `checked`, one that is already here may be damaged.
        """

    async def fetch_files(self, digests: Collection[str], holder: str) -> Collection[str]:
        """As `copy_files`, but a power cut may take them."""

    async def copy_files(self, digests: Collection[str], holder: str) -> Collection[str]:
        """Puts files on this disk durably, from `holder` if it can, and returns those that it could not."""

    async def release(self, key: str) -> None:
        """Lets every replica drop this record's `working_files`, unless another record needs them."""

    async def collect(self, keep: Collection[str] = ()) -> int:
        """Deletes this replica's files that were unneeded at the last call and still are; counts them.

        A file is needed if a record or `keep` names it. Pass the files of open rounds as `keep`.
        """

    async def ready(self) -> None:
        """Waits, however long it takes, until this replica has caught up and hears a majority."""

    def status(self) -> ReplicaStatus: ...
