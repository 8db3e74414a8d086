"""Running draws and keeping their records, so that a run can be resumed, or shared among machines."""

import hashlib
import logging
import multiprocessing
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any, TypeVar

import msgspec

import fedeffect
from benchmarks.accuracy import peers, product
from benchmarks.accuracy.records import Draw, Peers, Product
from benchmarks.accuracy.trial import Spread, Trial

Record = TypeVar("Record", Product, Peers)
Kind = type[Product] | type[Peers]

_HERE, _PACKAGE = Path(__file__).parent, Path(fedeffect.__file__).parent

# A record is reused only while the code that made it is unchanged.
_SOURCES = {
    Product: (
        *(_PACKAGE / part for part in ("synth", "estimation", "exact", "study", "local/inprocess.py")),
        _HERE / "product.py",
    ),
    Peers: (_PACKAGE / "synth", _HERE / "peers.py"),
}


@cache
def _fingerprint(kind: Kind) -> str:
    files = (file for source in _SOURCES[kind] for file in sorted(source.rglob("*.py")) or [source])
    return hashlib.sha256(b"".join(file.read_bytes() for file in files)).hexdigest()[:12]


@dataclass(frozen=True)
class Store:
    """One file a record. Stores filled on different machines merge by copying."""

    folder: Path

    def path(self, kind: Kind, trial: Trial) -> Path:
        name = f"{trial.name}-scale{trial.scale}-seed{trial.seed}.json"
        return self.folder / f"{kind.__name__.lower()}-{_fingerprint(kind)}" / name

    def draw(self, trial: Trial, with_peers: bool) -> Draw:
        return Draw(self._read(Product, trial), self._read(Peers, trial) if with_peers else None)

    def _read(self, kind: type[Record], trial: Trial) -> Record:
        return msgspec.json.decode(self.path(kind, trial).read_bytes(), type=kind)


@dataclass(frozen=True)
class Job:
    trial: Trial
    kind: Kind
    path: Path

    def run(self, spread: Spread = map) -> bool:
        """Whether it succeeded. One failure must not cost the hours of draws queued behind it."""
        work: Callable[[Trial, Spread], Any] = product.measure if self.kind is Product else peers.measure
        try:
            record = work(self.trial, spread)
        except Exception:
            logging.exception("%s failed on %s.", self.kind.__name__, self.trial)
            return False
        self.path.parent.mkdir(parents=True, exist_ok=True)
        self.path.with_suffix(".partial").write_bytes(msgspec.json.encode(record))
        self.path.with_suffix(".partial").replace(self.path)
        return True


def run(jobs: Sequence[Job], workers: int) -> Iterator[bool]:
    """Small worlds run a draw to a worker, and large ones a site to a worker. Yields each job's success."""
    pool = ProcessPoolExecutor(workers, multiprocessing.get_context("spawn"))
    try:
        yield from pool.map(Job.run, [job for job in jobs if not job.trial.large])
        yield from (job.run(pool.map) for job in jobs if job.trial.large)
    finally:
        pool.shutdown(cancel_futures=True)
