"""Loads the largest sources on other cores while the command is still loading its code.

Each site then finds its copy as it would after a restart. If loading fails, the site loads its source
itself, and reports the cause. See journal/listed-columns.md and journal/reading-by-patient.md.
"""

import os
import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NoReturn

from fedeffect.data.omop.folder import is_omop, signature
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
    ended: dict[str, int]  # for each site, a pipe that its loader holds open

    def hand_over(self, site: str, home: Path) -> bool:
        """In the site's process, before it starts: waits for its loader, and takes over what that made."""
        os.read(self.ended[site], 1)
        made = [*(self.home / _FOLDER / site).glob("*/*")]
        for path in made:
            (home / path.parent.name).mkdir(mode=0o700, exist_ok=True)
            path.rename(home / path.parent.name / path.name)
        return bool(made)


@contextmanager
def head_start(sites: Path, policy: Path | None = None) -> Iterator[HeadStart | None]:
    """Makes the network's scratch home, and starts loading into it.

    This forks, so call it from the main thread, before any other thread starts.
    """
    sources, chosen = {}, list[str]()
    with suppress(TableError, OSError):  # the network's start reports it, once the study has been checked
        sources = find_sources(sites.absolute())
        chosen = _largest(sources, policy)
    if not chosen:
        yield None
        return
    with scratch_home() as home:
        pipes, (lifeline, held_end) = {site: os.pipe() for site in chosen}, os.pipe()
        if (loader := os.fork()) == 0:
            os.close(held_end)
            writing = {site: end for site, (_, end) in pipes.items()}
            _until_ended(lifeline, partial(_load, sources, policy, home / _FOLDER, writing, lifeline))
        for end in (lifeline, *(end for _, end in pipes.values())):
            os.close(end)
        try:
            yield HeadStart(home, {site: end for site, (end, _) in pipes.items()})
        finally:
            os.close(held_end)
            for end, _ in pipes.values():
                os.read(end, 1)  # or it could write into the home while that is being deleted
                os.close(end)
            with suppress(ChildProcessError):  # the network reaps any child that has ended
                os.waitpid(loader, 0)


def _largest(sources: dict[str, Source], policy: Path | None) -> list[str]:
    """Folders of OMOP tables, as cores allow, or else one file. A policy may allow that fewer threads."""
    paths = {name: Path(source.path) for name, source in sources.items() if source.path}
    sizes = {
        name: sum(each.size for each in signature(path)) for name, path in paths.items() if is_omop(path)
    }
    count = max(len(os.sched_getaffinity(0)) // _THREADS, 1) if sizes else int(not policy)
    sizes = sizes or {name: path.stat().st_size for name, path in paths.items() if path.is_file()}
    return sorted(sizes, key=sizes.__getitem__, reverse=True)[:count]


def _until_ended(lifeline: int, work: Callable[[], None]) -> NoReturn:
    def end_with_parent() -> None:
        os.read(lifeline, 1)
        os.kill(os.getpid(), signal.SIGKILL)

    try:
        threading.Thread(target=end_with_parent, daemon=True).start()
        work()
    finally:
        os._exit(0)  # never return into the parent's code


def _load(
    sources: dict[str, Source], policy: Path | None, folder: Path, ends: dict[str, int], lifeline: int
) -> None:
    """The code is loaded once, and then each site has a process."""
    os.umask(0o077)
    without_pandas.keep_out()
    memory.keep_between_blocks()
    is_flat = Path(sources[next(iter(ends))].path or "").is_file()
    importing.load("fedeffect.site.tables.ingest" if is_flat else "fedeffect.local.omop_ahead")

    def load(site: str) -> None:
        for other in ends.keys() - {site}:
            os.close(ends[other])
        unfinished = folder / f".{site}"
        if is_flat:
            snapshots = importing.load("fedeffect.site.tables.snapshots")
            snapshots.Snapshots(unfinished / "data" / "snapshots", sources[site], _THREADS).current()
        else:
            importing.load("fedeffect.local.omop_ahead").load(unfinished, sources[site], policy)
        unfinished.rename(folder / site)

    for site in [*ends]:
        if os.fork() == 0:
            _until_ended(lifeline, partial(load, site))
        os.close(ends.pop(site))
    with suppress(ChildProcessError):
        while os.wait():
            pass
