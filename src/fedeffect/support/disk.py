"""Making files survive a power cut, and what each error of a disk means."""

import ctypes
import errno
import fcntl
import os
import secrets
import shutil
import struct
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

NO_ROOM = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
"""The errors that mean a full disk, a used-up quota, or a limit on a file's size."""
UNREADABLE = (errno.EIO, errno.EBADMSG, getattr(errno, "EUCLEAN", errno.EIO))
"""The errors of a read that mean that the file is damaged: a bad sector, or a file system's own checksum.

Any other error may pass, and the step can be repeated, except a sync. The system reports a failed sync once
and then calls the file clean, so the file must be written again.
"""
_AT_FDCWD, _STATX_BTIME, _STATX_BYTES, _BTIME_AT = -100, 0x800, 256, 80  # from statx(2)

disposable: set[Path] = set()
"""Folders that are deleted when this command ends, so that nothing in them need survive."""


def is_disposable(path: Path) -> bool:
    return any(map(path.is_relative_to, disposable))


def sync_path(path: Path) -> None:
    """Syncs a file or a folder. A new name is durable only once its folder has been synced too."""
    if is_disposable(path):
        return
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@contextmanager
def locked(folder: Path, how: int = fcntl.LOCK_EX) -> Iterator[None]:
    """Holds `flock` on a folder. A lock ends with its holder, however that ends."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, how)
        yield
    finally:
        os.close(descriptor)


@contextmanager
def replacing(path: Path) -> Iterator[Path]:
    """A place to write a user's file, which takes the place of `path` only once it is whole."""
    if path.exists() and not path.is_file():  # such as a pipe, which holds nothing to lose
        yield path
        return
    target = path.resolve()
    scratch = target.with_name(f".fedeffect-{secrets.token_hex(8)}")
    try:
        scratch.touch()
        if target.exists():
            shutil.copymode(target, scratch)
        yield scratch
        sync_path(scratch)
        scratch.replace(target)
        with suppress(OSError):  # a folder may be closed to reading, or on a share that cannot sync one
            sync_path(target.parent)
    except OSError as error:
        if error.errno in NO_ROOM or error.filename == str(scratch):
            error.filename = str(path)
        raise
    finally:
        scratch.unlink(missing_ok=True)


def write_text(path: Path, text: str) -> None:
    with replacing(path) as scratch:
        scratch.write_text(text, encoding="utf-8")


def birth_ns(path: Path) -> int:
    """When a file was made, which tells it from an earlier one of the same inode. 0 if that is not kept."""
    found = ctypes.create_string_buffer(_STATX_BYTES)
    if statx := getattr(ctypes.CDLL(None), "statx", None):  # which only Linux has
        statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, found)
    seconds, nanoseconds = struct.unpack_from("qI", found, _BTIME_AT)
    return int(seconds * 10**9 + nanoseconds)
