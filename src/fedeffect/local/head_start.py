"""Reads the largest table on another core while the command is still loading its code.

The site then finds the snapshot as it would after a restart. If reading fails, the site reads the table
itself, and reports the cause. See journal/listed-columns.md.
"""

import os
import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn

from fedeffect.data.sources.site_folder import find_sources
from fedeffect.data.sources.source import Source, TableError
from fedeffect.local.scratch import scratch_home
from fedeffect.site import without_pandas
from fedeffect.site.tasks import memory
from fedeffect.support import importing

_FOLDER = "head-start"
_THREADS = 2  # as a site's usual policy allows


@dataclass(frozen=True)
class HeadStart:
    home: Path
    site: str
    ended: int  # a pipe that the reader holds open

    def hand_over(self, snapshots: Path) -> None:
        """In the site's process, before it starts: waits for the reader, and takes over its snapshot."""
        os.read(self.ended, 1)
        if (self.home / _FOLDER).exists():
            snapshots.parent.mkdir(mode=0o700, exist_ok=True)
            (self.home / _FOLDER).rename(snapshots)


@contextmanager
def head_start(sites: Path) -> Iterator[HeadStart | None]:
    """Makes the network's scratch home, and starts reading the largest table into it.

    This forks, so call it from the main thread, before any other thread starts.
    """
    sources = {}
    with suppress(TableError):  # the network's start reports it, once the study has been checked
        sources = find_sources(sites.absolute())
    files = {name: Path(source.path or "") for name, source in sources.items()}
    sizes = {name: file.stat().st_size for name, file in files.items() if file.is_file()}
    if not sizes:
        yield None
        return
    with scratch_home() as home:
        site, (ended, reading), (lifeline, held_end) = max(sizes, key=sizes.__getitem__), os.pipe(), os.pipe()
        if (reader := os.fork()) == 0:
            os.close(held_end)
            _read(sources[site], home / _FOLDER, lifeline)
        os.close(reading)
        os.close(lifeline)
        try:
            yield HeadStart(home, site, ended)
        finally:
            os.close(held_end)
            with suppress(ChildProcessError):  # the network reaps any child that has ended
                os.waitpid(reader, 0)  # or it could write into the home while that is being deleted
            os.close(ended)


def _read(source: Source, folder: Path, lifeline: int) -> NoReturn:
    def end_with_parent() -> None:
        os.read(lifeline, 1)
        os.kill(os.getpid(), signal.SIGKILL)

    try:
        threading.Thread(target=end_with_parent, daemon=True).start()
        without_pandas.keep_out()
        memory.keep_between_blocks()
        importing.load("fedeffect.site.tables.ingest")
        snapshots, unfinished = importing.load("fedeffect.site.tables.snapshots"), folder.with_suffix(".new")
        snapshots.Snapshots(unfinished, source, _THREADS).current()
        unfinished.rename(folder)
    finally:
        os._exit(0)  # never return into the parent's code
