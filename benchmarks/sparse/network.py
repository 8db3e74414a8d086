"""Runs the sparse stage over a `World`'s sites in one process, with the floor and noise on every total."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np

from benchmarks.sparse.world import WINDOWS, World
from fedeffect.cohort.model_rows import ModelRows
from fedeffect.cohort.workspace import Workspace
from fedeffect.data.omop import history
from fedeffect.disclosure.sums import protected, total_of
from fedeffect.learner.planning.sparse import pipeline
from fedeffect.learner.site.sparse.answers import answer
from fedeffect.learner.site.sparse.history import CohortHistory
from fedeffect.messages.learner.problem import CODE_LIMIT, CODE_UNIT, Covariate, Model
from fedeffect.messages.learner.stages.problem import Problem

MODELS = Model("treatment", "logistic", guides=True), Model("outcome", "logistic", by_arm=True, guides=True)
PROBLEM = Problem((Covariate(),), MODELS, None, 0, "ate")


class HeldHistory(history.StoredHistory):
    """The product's reader, over arrays in memory."""

    def __init__(self, flags, hashed):
        """`hashed` has every concept, in the order of their hashes."""
        self.windows = WINDOWS
        self.concepts = hashed
        places = np.argsort(hashed)[flags.indices // WINDOWS]
        rows = np.repeat(np.arange(flags.shape[0]), np.diff(flags.indptr))
        words = history.united(
            np.sort(rows << 32 | places << history.WINDOW_BITS | 1 << flags.indices % WINDOWS)
        )
        starts = np.searchsorted(words, np.arange(flags.shape[0] + 1) << 32)
        self._files = {"starts": starts, "history": words.astype(np.uint32)}

    def repeat(self, copies):
        starts = np.cumsum(np.append(0, np.tile(np.diff(self._files["starts"]), copies)))
        self._files = {"starts": starts, "history": np.tile(self._files["history"], copies)}

    def _read(self, file, kind, start, stop):
        return self._files[file][start:stop]


@dataclass(frozen=True)
class Rows:
    age: np.ndarray
    treated: np.ndarray
    outcome: np.ndarray
    workspace: Workspace

    @property
    def rows(self):
        return len(self.age)

    def read(self, start, stop):
        span = slice(start, stop)
        codes = np.rint(self.age[None, span] * CODE_UNIT).clip(-CODE_LIMIT, CODE_LIMIT).astype(np.int16)
        labels = np.array([self.treated[span], self.outcome[span]], float)
        everyone = np.ones(labels.shape, bool)
        lots = (np.arange(self.rows)[span] % 60).astype(np.uint8)
        return ModelRows(codes, self.treated[span], labels, everyone, lots, everyone[0])


def sources_of(world: World, outcome, folder: Path):
    concepts = np.arange(world.flags.shape[1] // WINDOWS)
    hashed = concepts[np.argsort(history.concept_hashes(concepts))]
    sources = {}
    for at, span in enumerate(world.spans):
        rows = Rows(world.age[span], world.treated[span], outcome[span], Workspace(folder))
        sources[f"site{at}"] = CohortHistory(rows, HeldHistory(world.flags[span], hashed), np.arange, str(at))
    return sources


def fit(sources, limits, seed, missing=0.0):
    """Each site misses each round with the chance `missing`."""
    rng = np.random.default_rng(seed)
    state = pipeline.begin(PROBLEM, WINDOWS, {site: source.cohort.rows for site, source in sources.items()})
    while isinstance(state, pipeline.State):
        request = state.request
        present = tuple(site for site in sources if rng.random() >= missing)
        exact = sum(answer(request, sources[site]) for site in present)
        noisy = protected(request.layout, exact, limits, f"{seed} {request.number}".encode())
        state = pipeline.advance(state, [total_of(request.layout, noisy, present, limits)])
    return state
