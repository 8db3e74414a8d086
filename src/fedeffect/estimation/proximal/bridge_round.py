"""The Bridge round, just before Score: sites send their moments, and the coordinator pools them."""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation import layout, nuisance
from fedeffect.estimation.cohort.encoded import EncodedCohort
from fedeffect.estimation.disclosure import coarse, fits, is_small
from fedeffect.estimation.nuisance.inputs import Rows
from fedeffect.estimation.protocol import Draft, Limits, Part, Workspace
from fedeffect.estimation.proximal.bridges import sides_of
from fedeffect.estimation.proximal.moments import Moments, leading_blocks, site_moments
from fedeffect.estimation.proximal.pooling import pool
from fedeffect.estimation.proximal.terms import Expansion, Layout, columns_used
from fedeffect.estimation.request import header_of
from fedeffect.exact.message import Message

_ROWS = 1 << 16
"""A site with more has no need to borrow, and should not outweigh the rest."""

_LARGEST, _BITS = 1e4, 12


def layout_of(request: Message) -> Layout:
    header = header_of(request)
    assert header.encoding is not None
    return Layout(header.question, header.encoding, header.bridge_kinds)


def shapes(request: Message) -> layout.Shapes:
    """A site that withholds its moments sends zeros."""
    terms = layout_of(request)
    return {
        "gram": ("float64", (2, terms.size * (terms.size + 1) // 2)),
        "gram_rows": ("float64", (2,)),
        "gap": ("float64", (2, len(terms.regressors))),
        "gap_rows": ("float64", (2,)),
        "even": ("float64", (terms.linear * (terms.linear + 1) // 2,)),
        "even_rows": ("float64", (1,)),
    }


def check(summary: Message) -> None:
    for name in ("gram", "gap", "even"):
        layout.check_range(summary, name, -_LARGEST, _LARGEST)
        layout.check_range(summary, f"{name}_rows", summary.arrays["gram_rows"].any(), _ROWS)


@dataclass(frozen=True)
class _Leading:
    """The models are corrected on fewer rows than for scoring, since these moments need less precision."""

    cohort: EncodedCohort
    rows: int

    @property
    def workspace(self) -> Workspace:
        return self.cohort.workspace

    def read(self, start: int, stop: int) -> Rows:
        return self.cohort.read(start, stop)


def answer(request: Message, cohort: EncodedCohort, limits: Limits) -> Draft:
    terms, arrays = layout_of(request), layout.zeros(shapes(request))
    recorded, tables = _cells(terms, cohort)
    columns, parts = columns_used(header_of(request).question), []
    for arm, patients in enumerate(recorded[:, 0, 0].tolist()):
        parts.append(Part(f"arm {arm}'s products", terms.entries, patients * columns))
        parts.append(Part(f"arm {arm}'s gaps", len(terms.regressors), int(recorded[:, 0, 0].sum())))
    if (recorded < limits.min_cell).any() or is_small(tables, limits).any() or not fits(parts, limits):
        return Draft(Message(arrays=arrays))
    predictor = nuisance.correct(request, _Leading(cohort, min(cohort.rows, _ROWS)))
    site = site_moments(Expansion(terms, predictor, cohort), cohort, _ROWS)
    for name, means, rows in (
        ("gram", layout.triangle(site.whole.gram), site.whole.gram_rows),
        ("gap", site.whole.gap[:, terms.regressors], site.whole.gap_rows),
        ("even", layout.triangle(site.even), np.array(site.even_rows)),
    ):
        arrays[name][:] = np.clip(coarse(means, _BITS), -_LARGEST, _LARGEST)
        arrays[f"{name}_rows"][:] = np.clip(coarse(rows, 3), 1, _ROWS)
    cells = {"recorded together": recorded.ravel(), "levels of proxies": tables.ravel()}
    return Draft(Message(arrays=arrays), cells, tuple(parts))


def _cells(terms: Layout, cohort: EncodedCohort) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """By arm: the patients behind each product, and each two-by-two table that one might give away.

    The outcome counts as a flag that is always set, so no cell depends on its value.
    """
    flags = np.array([False, *(measure.level is not None for measure in terms.measures)])
    counts = np.zeros((2, 2 * len(flags), 2 * len(flags)), np.int64)
    for block in leading_blocks(cohort, _ROWS):
        values = np.vstack([np.where(block.known, 0.0, np.nan), block.proxies[: len(terms.measures)]])
        unset = flags[:, None] & (values == 0)
        states = np.vstack([~np.isnan(values) & ~unset, unset])
        for arm in (0, 1):
            chosen = states[:, block.first & (block.treated == arm)].astype(float)
            counts[arm] += (chosen @ chosen.T).astype(np.int64)
    tables = counts.reshape(2, 2, len(flags), 2, len(flags))
    return tables.sum((1, 3)), tables


def pooled(request: Message, summaries: Mapping[str, Message]) -> Message:
    """The request's models, with the network's moments if any site gave its own."""
    terms = layout_of(request)
    sent = [arrays for site in sorted(summaries) if (arrays := summaries[site].arrays)["gram_rows"].any()]
    if not sent:
        return request
    sites = {name: np.array([arrays[name] for arrays in sent]) for name in shapes(request)}
    gap = np.zeros((len(sent), 2, terms.size))
    gap[..., terms.regressors] = sites["gap"]
    moments = Moments(layout.square(sites["gram"]), sites["gram_rows"], gap, sites["gap_rows"])
    linear = sides_of(terms, 1, np.ones(terms.linear, bool))
    network = pool(moments, layout.square(sites["even"]), sites["even_rows"][:, 0], linear)
    return Message(request.meta, {**request.arrays, **network.arrays()})
