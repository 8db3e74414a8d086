"""Making files survive a power cut, and what each error of a disk means."""

import errno
import os
from pathlib import Path

NO_ROOM = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
"""The errors that mean a full disk, a used-up quota, or a limit on a file's size."""
UNREADABLE = (errno.EIO, errno.EBADMSG, getattr(errno, "EUCLEAN", errno.EIO))
"""The errors of a read that mean that the file is damaged: a bad sector, or a file system's own checksum.

Any other error may pass, and the step can be repeated, except a sync. The system reports a failed sync once
and then calls the file clean, so the file must be written again.
"""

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
