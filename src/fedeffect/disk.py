"""What it takes for a file to survive a power cut."""

import os
from pathlib import Path

disposable: set[Path] = set()
"""Folders that are deleted when this command ends, so that nothing in them need survive."""


def sync_path(path: Path) -> None:
    """A new name is durable only once its folder has been synced too."""
    if any(map(path.is_relative_to, disposable)):
        return
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
