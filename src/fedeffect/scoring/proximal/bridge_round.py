"""A site's answer to the Bridge round, just before Score: the moments of its proxies."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.flat.encoded import EncodedCohort
from fedeffect.cohort.model_rows import ModelRows
from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.draft import Draft, PartSize, fits
from fedeffect.disclosure.small_cells import is_small
from fedeffect.exact.maths import coarse
from fedeffect.exact.message import Message
from fedeffect.learner.site import correction
from fedeffect.messages import layout
from fedeffect.messages.protocol import Limits
from fedeffect.messages.proximal.bridge_summary import BITS, LARGEST, ROWS, layout_of, shapes
from fedeffect.messages.proximal.terms import TermLayout, columns_used
from fedeffect.messages.request import header_of
from fedeffect.scoring.proximal.expansion import TermExpansion
from fedeffect.scoring.proximal.moment_sums import leading_blocks, site_moments


@dataclass(frozen=True)
class _Leading:
    """A cohort's first rows. These moments need less precise models than the scores do."""

    cohort: EncodedCohort
    rows: int

    @property
    def workspace(self) -> Workspace:
        return self.cohort.workspace

    def read(self, start: int, stop: int) -> ModelRows:
        return self.cohort.read(start, stop)


def answer(request: Message, cohort: EncodedCohort, limits: Limits) -> Draft:
    terms, arrays = layout_of(request), layout.zeros(shapes(request))
    recorded, tables = _cells(terms, cohort)
    columns, parts = columns_used(header_of(request).question), []
    for arm, patients in enumerate(recorded[:, 0, 0].tolist()):
        parts.append(PartSize(f"arm {arm}'s products", terms.entries, patients * columns))
        parts.append(PartSize(f"arm {arm}'s gaps", len(terms.regressors), int(recorded[:, 0, 0].sum())))
    if (recorded < limits.min_cell).any() or is_small(tables, limits).any() or not fits(parts, limits):
        return Draft(Message(arrays=arrays))
    predictor = correction.correct(request, _Leading(cohort, min(cohort.rows, ROWS)))
    site = site_moments(TermExpansion(terms, predictor, cohort), cohort, ROWS)
    for name, means, rows in (
        ("gram", layout.triangle(site.whole.gram), site.whole.gram_rows),
        ("gap", site.whole.gap[:, terms.regressors], site.whole.gap_rows),
        ("even", layout.triangle(site.even), np.array(site.even_rows)),
    ):
        arrays[name][:] = np.clip(coarse(means, BITS), -LARGEST, LARGEST)
        arrays[f"{name}_rows"][:] = np.clip(coarse(rows, 3), 1, ROWS)
    cells = {"recorded together": recorded.ravel(), "levels of proxies": tables.ravel()}
    return Draft(Message(arrays=arrays), cells, tuple(parts))


def _cells(terms: TermLayout, cohort: EncodedCohort) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """By arm: the patients behind each product, and each two-by-two table that one might give away.

    The outcome counts as a flag that is always set, so no cell depends on its value.
    """
    flags = np.array([False, *(measure.level is not None for measure in terms.measures)])
    counts = np.zeros((2, 2 * len(flags), 2 * len(flags)), np.int64)
    for block in leading_blocks(cohort, ROWS):
        values = np.vstack([np.where(block.known, 0.0, np.nan), block.proxies[: len(terms.measures)]])
        unset = flags[:, None] & (values == 0)
        states = np.vstack([~np.isnan(values) & ~unset, unset])
        for arm in (0, 1):
            chosen = states[:, block.first & (block.treated == arm)].astype(float)
            counts[arm] += (chosen @ chosen.T).astype(np.int64)
    tables = counts.reshape(2, 2, len(flags), 2, len(flags))
    return tables.sum((1, 3)), tables
