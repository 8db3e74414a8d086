"""Each row's predictions, kept on disk for a later study that differs only in subgroups or modifiers.

Predicting is about a third of the pass, and keeping the results takes two bytes a row for each output.
There is a file for each run of blocks, and any that cannot be written or read is simply computed.
"""

import shutil
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np

from fedeffect.cohort.blocks import Span
from fedeffect.cohort.flat.encoded import EncodedCohort
from fedeffect.cohort.rows import Block
from fedeffect.cohort.table import cache
from fedeffect.exact.message import sha256
from fedeffect.exact.rows import Shorts
from fedeffect.learner.site.predictor import Predictor
from fedeffect.support import checked

MOST_STUDIES = 16
"""A judgement, between disk space and repeated work. Each takes about 50 MB at 8M rows, and journal/site-
scheduling.md has what it saves."""

_PREFIX = "predictions-"


class KeptPredictions:
    def __init__(self, predictor: Predictor, cohort: EncodedCohort, key: str) -> None:
        """`key` names all that the cohort's rows and the predictor depend on, apart from the table."""
        self._predictor, self._cohort = predictor, cohort
        self._folder: Path | None = None
        if cohort.workspace.table_cache and cohort.rows >= cache.LEAST_ROWS:
            with suppress(OSError):
                self._folder = _claim(cohort.workspace.table_cache / f"{_PREFIX}{sha256(key.encode())[:32]}")

    def blocks(self, run: Sequence[Span], needed: Sequence[int] | None) -> Iterator[tuple[Block, Shorts]]:
        """Each block of the run, with its packed predictions.

        Only the covariates `needed` are sure to be read. None means all of them, and the proxies.
        """
        (first, _), (_, last) = run[0], run[-1]
        path = self._folder / f"{self._folder.name}-{first}-{last}" if self._folder else None
        if path and (stored := _read(path)) is not None:
            packed = stored.view(np.int16).reshape(-1, last - first)
            for start, stop in run:
                yield self._cohort.block(start, stop, needed), packed[:, start - first : stop - first]
            return
        made = []
        for start, stop in run:
            only = None if needed is None else {*needed, *self._predictor.covariates(start)}
            block = self._cohort.block(start, stop, only)
            made.append(self._predictor.packed(start, block.model_codes(), block.lots))
            yield block, made[-1]
        if path:
            with suppress(OSError):
                checked.write(path, [np.hstack(made)])


def _read(path: Path) -> checked.Bytes | None:
    try:
        return checked.read(path)
    except OSError:
        return None


def _claim(folder: Path) -> Path:
    """Make or renew the folder, and delete the least recently used."""
    folder.mkdir(parents=True, exist_ok=True)
    folder.touch()
    by_age = sorted(folder.parent.glob(f"{_PREFIX}*"), key=lambda each: each.stat().st_mtime_ns)
    for old in by_age[:-MOST_STUDIES]:
        shutil.rmtree(old, ignore_errors=True)
    return folder
