"""What it takes for a file to survive a power cut."""

import os
from pathlib import Path


def sync_path(path: Path) -> None:
    """A new name is durable only once its folder has been synced too."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
