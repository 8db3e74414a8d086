"""Runs the sparse stage over a `World`'s sites in one process, with the floor and noise on every total."""

from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

import numpy as np
from scipy import sparse

from fedeffect.cohort.model_rows import ModelRows
from fedeffect.cohort.workspace import Workspace
from fedeffect.data.omop import history
from fedeffect.disclosure.sums import protected
from fedeffect.exact.message import Message
from fedeffect.learner.planning.sparse import pipeline
from fedeffect.learner.site.sparse.answers import answer
from fedeffect.learner.site.sparse.history import CohortHistory
from fedeffect.messages.learner.problem import CODE_LIMIT, CODE_UNIT, Covariate, Model
from fedeffect.messages.learner.regressions import Problem
from tests.disclosure.totals import total_of

MODELS = Model("treatment", "logistic", guides=True), Model("outcome", "logistic", by_arm=True, guides=True)
PROBLEM = Problem((Covariate(),), MODELS, None, 0, "ate")
WINDOWS = 2


@dataclass(frozen=True)
class World:
    flags: sparse.csr_array  # column concept * WINDOWS + window
    site: np.ndarray  # in rising order
    age: np.ndarray
    treated: np.ndarray

    @property
    def spans(self):
        edges = np.searchsorted(self.site, np.arange(self.site[-1] + 2))
        return [slice(start, stop) for start, stop in pairwise(edges)]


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


def sources_of(world: World, folder: Path):
    concepts = np.arange(world.flags.shape[1] // WINDOWS)
    hashed = concepts[np.argsort(history.concept_hashes(concepts))]
    sources = {}
    for at, span in enumerate(world.spans):
        rows = Rows(world.age[span], world.treated[span], world.treated[span], Workspace(folder))
        sources[f"site{at}"] = CohortHistory(rows, HeldHistory(world.flags[span], hashed), np.arange, str(at))
    return sources


def states(sources, limits, seed=0, missing=0.0, sent=lambda request, site, vector: vector, last_rounds=None):
    """Each round's state, and then the model. Each site misses each round with the chance `missing`.

    A site in `last_rounds` answers none after that one.
    """
    rng = np.random.default_rng(seed)
    state = pipeline.begin(PROBLEM, WINDOWS, {site: source.cohort.rows for site, source in sources.items()})
    while isinstance(state, pipeline.State):
        yield state
        request = state.request
        present = [site for site in sources if rng.random() >= missing]
        present = [site for site in present if request.number <= (last_rounds or {}).get(site, np.inf)]
        *named, _ = state.batches(lambda _: tuple((site,) for site in sources))
        totals = []
        for batch in (*named, set(sources).difference(*named)):
            sites = tuple(site for site in present if site in batch)
            if sites:
                exact = sum(sent(request, site, answer(request, sources[site], site)) for site in sites)
                noisy = protected(request.layout, exact, limits, f"{seed} {request.number} {sites}".encode())
                totals.append(total_of(request.layout, noisy, sites, limits))
        state = state.advanced(totals, dict.fromkeys(present, Message()))
    yield state


def fit(*arguments, **options):
    *_, model = states(*arguments, **options)
    return model
