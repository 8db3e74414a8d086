"""The protocol's interfaces to the network and the disks. Production and the simulator each supply them."""

from collections.abc import AsyncIterable, Callable, Collection, Sequence
from pathlib import Path
from typing import Any, ClassVar, Generic, Protocol, TypeVar

from msgspec import Struct

T = TypeVar("T")

SHELVES = "0123456789abcdef"
"""Files are listed a shelf at a time. A file's shelf is the first character of its digest."""


class Request(Struct, Generic[T], frozen=True):
    """A message to another replica, whose reply has type `T`. It may be lost, late or repeated."""

    bulky: ClassVar[bool] = False
    """It or its reply may be megabytes, so it uses a separate connection and holds up no small call."""
    instant: ClassVar[bool] = False
    """Its answer waits for nothing, so it needs no task of its own."""


class Transport(Protocol):
    async def call(self, peer: str, request: Request[T]) -> T:
        """Raises `Unavailable` if the call fails, and may never return."""

    async def copy_files(self, peer: str, digests: Sequence[str]) -> list[str]:
        """Puts the peer's copies among our files, and returns those of which it has no sound one."""


class Disk(Protocol):
    async def __call__(self, work: Callable[..., T], /, *arguments: Any) -> T:
        """Runs a method of the store. Such calls run one at a time, in order."""

    async def examine(self) -> None:
        """Checks that the store's files are still in place, even while nothing is being written."""

    async def set_aside(self) -> None:
        """Keeps a copy of the sealed store and its files, as a backup, before some of its records go."""


class Files(Protocol):
    """One replica's content-addressed files. Failures raise `Unavailable` or `DiskFull`."""

    def check_room(self) -> None:
        """Refuses new work a little before the disk is full, so that work in hand can finish."""

    async def examine(self) -> None:
        """Raises unless a file could be stored now."""

    async def put(self, content: bytes | AsyncIterable[bytes]) -> str: ...

    async def secure(self, digests: Collection[str]) -> list[str]:
        """Makes these files survive a power loss, which may tear any other. Returns the `unsound`."""

    async def lacking(self, digests: Collection[str]) -> list[str]: ...

    def has(self, digest: str) -> bool: ...

    async def unsound(self, digests: Collection[str]) -> list[str]:
        """Those that are absent, unreadable or do not match their hash. The last are deleted."""

    async def read(self, digest: str) -> bytes | None:
        """The content, unless it is `unsound`."""

    async def read_small(self, digests: Collection[str]) -> dict[str, bytes | None]:
        """As `read`, for many. Larger files are left out."""

    def path(self, digest: str) -> Path: ...

    async def shelf(self, shelf: str) -> list[str]: ...

    async def is_being_copied(self) -> bool:
        """Whether a backup is under way. Its records may need files that the replica's no longer do."""

    async def remove(self, digests: Collection[str]) -> None: ...
