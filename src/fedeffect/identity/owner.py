"""Keeps a home usable by its own user when root gives a command there, as with `sudo`.

That user is the owner of `keys`, without which no node runs. A home that root enrolled stays root's.
"""

import os
import stat
from contextlib import suppress
from pathlib import Path

_DEPTH = 3  # of a home's deepest settings, as in record/revoked/NAME
_NODES_FOLDERS = ("ledger", "answers", "scratch", "snapshots", "work", "pins")
"""In `data`, where a table may lie too."""


def give_file(descriptor: int, path: Path) -> None:
    """For a new file that will have this path. A running node may read it at once."""
    homes = (each for each in path.parents[:_DEPTH] if (each / "keys" / "key.pem").is_file())
    with suppress(OSError):
        if os.geteuid() == 0 and (home := next(homes, None)):
            _give(descriptor, (home / "keys").stat())


def hand_back(home: Path) -> None:
    """Gives the home's user what root has made of the node's state. Settings and tables keep their owners."""
    with suppress(OSError):
        if os.geteuid() != 0 or (owner := (home / "keys").stat()).st_uid == 0:
            return
        _give_entry(home / "data", owner)
        _give_entry(home / "data" / "in-hand.json", owner)
        for top in (home / "keys", home / "record", *(home / "data" / name for name in _NODES_FOLDERS)):
            with suppress(OSError):
                for _, _, names, folder in os.fwalk(top):
                    _give(folder, owner)
                    for name in names:
                        _give_entry(name, owner, folder)


def _give_entry(name: Path | str, owner: os.stat_result, folder: int | None = None) -> None:
    with suppress(OSError):
        descriptor = os.open(name, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK, dir_fd=folder)
        try:
            _give(descriptor, owner)
        finally:
            os.close(descriptor)


def _give(descriptor: int, owner: os.stat_result) -> None:
    """Never through a link, by which the home's user could come to own a file from elsewhere."""
    found = os.fstat(descriptor)
    if owner.st_uid != 0 == found.st_uid and (stat.S_ISDIR(found.st_mode) or found.st_nlink == 1):
        with suppress(OSError):  # some file systems have no owners
            os.fchown(descriptor, owner.st_uid, owner.st_gid)
