"""Making files survive a power cut, and recognising a full disk."""

import errno
import os
from pathlib import Path

NO_ROOM = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
"""The errors that mean a full disk, a used-up quota, or a limit on a file's size."""

disposable: set[Path] = set()
"""Folders that are deleted when this command ends, so that nothing in them need survive."""


def sync_path(path: Path) -> None:
    """Syncs a file or a folder. A new name is durable only once its folder has been synced too."""
    if any(map(path.is_relative_to, disposable)):
        return
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
