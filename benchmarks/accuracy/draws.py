"""Running draws and keeping their records, so that a run can be resumed, or shared among machines."""

import hashlib
import logging
import multiprocessing
import os
from collections.abc import Callable, Container, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ProcessPoolExecutor, ThreadPoolExecutor, wait
from concurrent.futures.process import BrokenProcessPool
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any

import msgspec

import fedeffect
from benchmarks.accuracy import peers, pooled, product
from benchmarks.accuracy.records import Draw, Fit, Peers, Product, SiteFit
from benchmarks.accuracy.trial import Spread, Trial
from fedeffect.synth.model import Site

Kind = type[Product] | type[Peers] | type[Fit]
"""The record that a job makes. A lone `Fit` is that of the pooled rows."""

# The peers' peak memory at one site, and the part of a machine's memory that they may fill.
PROCESS_BYTES, ROW_BYTES, COVARIATE_BYTES = 400 << 20, 450, 36
MEMORY_SHARE = 0.85

_SPAWN = multiprocessing.get_context("spawn")
_HERE, _PACKAGE = Path(__file__).parent, Path(fedeffect.__file__).parent

# A record is reused only while the code that made it is unchanged, so the peers' outlast the estimator.
_WORLDS = _HERE / "trial.py", _HERE / "clinical_worlds.py"
_SOURCES = {
    Product: (_PACKAGE, _HERE / "product.py", *_WORLDS),
    Fit: (_PACKAGE / "synth", _HERE / "pooled.py", *_WORLDS),
    Peers: (_PACKAGE / "synth", _HERE / "peers.py", *_WORLDS),
}


@cache
def _fingerprint(kind: Kind) -> str:
    files = (file for source in _SOURCES[kind] for file in sorted(source.rglob("*.py")) or [source])
    return hashlib.sha256(b"".join(file.read_bytes() for file in files)).hexdigest()[:12]


@dataclass(frozen=True)
class Job:
    """The product or the pooled analysis on a whole draw, or the peers at some of its ``sites``."""

    trial: Trial
    kind: Kind
    path: Path
    sites: tuple[Site, ...] = ()

    @property
    def memory(self) -> int:
        """An upper estimate of the peers' peak, in bytes."""
        row = ROW_BYTES + COVARIATE_BYTES * len(self.trial.world.study.covariates)
        return PROCESS_BYTES + row * max(site.rows for site in self.sites)

    def run(self, spread: Spread = map) -> bool:
        """Whether it succeeded. One failure must not cost the hours of draws queued behind it."""
        try:
            if self.kind is Product:
                record: object = product.measure(self.trial, spread)
            elif self.kind is Fit:
                record = pooled.measure(self.trial)
            else:
                record = peers.measure(self.trial, [site.name for site in self.sites])
        except Exception:
            logging.exception("%s failed on %s.", self.kind.__name__, self.trial)
            return False
        self.path.parent.mkdir(parents=True, exist_ok=True)
        self.path.with_suffix(".partial").write_bytes(msgspec.json.encode(record))
        self.path.with_suffix(".partial").replace(self.path)
        return True


@dataclass(frozen=True)
class Store:
    """One file a job. Stores filled on different machines merge by copying."""

    folder: Path

    def jobs(self, kind: Kind, trial: Trial) -> list[Job]:
        """The peers take minutes at one large site, so each site of a large world is a job of its own."""
        folder = self.folder / f"{kind.__name__.lower()}-{_fingerprint(kind)}"
        name = f"{trial.name}-scale{trial.scale}-seed{trial.seed}"
        if kind is not Peers:
            return [Job(trial, kind, folder / f"{name}.json")]
        if not trial.large:
            return [Job(trial, kind, folder / f"{name}.json", trial.world.sites)]
        return [Job(trial, kind, folder / f"{name}-{site.name}.json", (site,)) for site in trial.world.sites]

    def draw(self, trial: Trial, kinds: Container[Kind]) -> Draw:
        return Draw(
            self._whole(Product, trial),
            self.peers(trial) if Peers in kinds else None,
            self._whole(Fit, trial) if Fit in kinds else None,
        )

    def _whole(self, kind: Kind, trial: Trial) -> Any:
        (job,) = self.jobs(kind, trial)
        return msgspec.json.decode(job.path.read_bytes(), type=kind)

    def peers(self, trial: Trial) -> Peers:
        sites: dict[str, SiteFit] = {}
        for job in self.jobs(Peers, trial):
            sites |= msgspec.json.decode(job.path.read_bytes(), type=dict[str, SiteFit])
        return peers.combine({name: (site.rows, site.fit) for name, site in sites.items() if site.fit})


def share(jobs: Sequence[Job], index: int, shards: int) -> list[Job]:
    """Jobs are dealt kind by kind, and the largest sites first, so that shares are even."""
    return sorted(jobs, key=lambda job: (job.kind is Peers, -job.memory if _is_heavy(job) else 0))[
        index::shards
    ]


def run(jobs: Sequence[Job], workers: int) -> Iterator[bool]:
    """Small worlds run a draw to a worker, and large ones a site to a worker. Yields each job's success."""
    pool = ProcessPoolExecutor(workers, _SPAWN)
    try:
        yield from pool.map(Job.run, [job for job in jobs if not job.trial.large])
        yield from (job.run(pool.map) for job in jobs if job.trial.large and job.kind is Product)
    finally:
        pool.shutdown(cancel_futures=True)
    memory = MEMORY_SHARE * os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    yield from within_memory([job for job in jobs if _is_heavy(job)], workers, memory, _in_own_process)


def within_memory(
    jobs: Sequence[Job], workers: int, memory: float, work: Callable[[Job], bool]
) -> Iterator[bool]:
    """Starts the first job that fits beside those running. One that could never fit is tried alone."""
    waiting = [(job.memory, job) for job in jobs]
    running: dict[Future[bool], int] = {}
    with ThreadPoolExecutor(workers) as threads:
        while waiting or running:
            for need, job in tuple(waiting):
                if not running or (len(running) < workers and sum(running.values()) + need <= memory):
                    waiting.remove((need, job))
                    running[threads.submit(work, job)] = need
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                del running[future]
                yield future.result()


def _is_heavy(job: Job) -> bool:
    return job.kind is Peers and job.trial.large


def _in_own_process(job: Job) -> bool:
    """All of its memory is returned when it ends, and if it is killed the others carry on."""
    with ProcessPoolExecutor(1, _SPAWN) as process:
        try:
            return process.submit(job.run).result()
        except BrokenProcessPool:
            logging.exception("The process for %s was killed.", job.path.name)
            return False
