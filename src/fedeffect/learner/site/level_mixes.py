"""The second half of Mundlak's device, for a covariate with more levels than can each have a term.

A level's share of treated patients also reflects their other covariates. Given that share and her own age, a
patient among the young is the likelier to be treated, so the share alone would confound. Each row therefore
also gets its level's mean of what the other covariates add to the log odds of treatment.
journal/many-codes.md has the trials.
"""

from collections.abc import Hashable
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort import blocks
from fedeffect.cohort.model_rows import Derived, ModelRows
from fedeffect.cohort.rows import Cohort
from fedeffect.exact import linalg
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.exact.rows import Shorts
from fedeffect.learner.site.own_effects import OwnColumns
from fedeffect.learner.site.passes import Sample
from fedeffect.messages.learner.fixed_terms import linear_terms
from fedeffect.messages.learner.models import Basis
from fedeffect.messages.learner.problem import CODE_LIMIT, CODE_UNIT, Covariate
from fedeffect.messages.learner.terms import DesignColumns

_FITTED_ROWS, _MOST_CODES = 1 << 17, 1 << 25
_PRECISION = 8.0  # of each slope's prior, in log odds
_STEPS = 12


@dataclass(frozen=True)
class WithLevelMixes(Derived):
    mixes: Shorts  # (crowded covariates, rows)

    @classmethod
    def of(cls, cohort: Cohort, covariates: tuple[Covariate, ...], name: Hashable) -> "WithLevelMixes":
        """The leading `covariates` describe its codes, and `name` tells it from the workspace's others."""
        return cls(cohort, cohort.workspace.store.recall((name, "mixes"), lambda: _mixes(cohort, covariates)))

    def read(self, start: int, stop: int) -> ModelRows:
        rows = self.cohort.read(start, stop)
        return replace(rows, codes=np.vstack([rows.codes, self.mixes[:, start:stop]]))


def _mixes(cohort: Cohort, covariates: tuple[Covariate, ...]) -> Shorts:
    design = DesignColumns(covariates[: len(cohort.read(0, 1).codes)])
    basis = Basis.of(design, linear_terms(design))
    fitted = min(_FITTED_ROWS, _MOST_CODES // len(basis))
    rows = cohort.read(0, fitted)
    columns = OwnColumns(Sample.of_block(rows).features(basis), basis.scales)
    slopes = floats(
        [_within(columns, floats(rows.treated), each) for each in cohort.block(0, fitted, ()).levels()]
    )

    def of_block(start: int, stop: int) -> list[Floats]:
        """For each covariate, (2, levels): whole numbers, so that their sums are exact."""
        indices = np.rint(Sample.of_block(cohort.read(start, stop)).predict(basis, slopes) * CODE_UNIT)
        pairs = zip(cohort.block(start, stop, ()).levels(), indices, strict=True)
        return [floats([np.bincount(levels), np.bincount(levels, each)]) for levels, each in pairs]

    sums = [np.zeros((2, 0)) for _ in slopes]
    for of_levels in blocks.each_block(of_block, cohort.spans(), cohort.workspace):
        sums = [*map(_added, sums, of_levels)]
    means = (each / np.maximum(counts, 1) - total(each) / total(counts) for counts, each in sums)
    codes = [np.rint(each).clip(-CODE_LIMIT, CODE_LIMIT).astype(np.int16) for each in means]
    return np.hstack(
        [[*map(np.take, codes, cohort.block(start, stop, ()).levels())] for start, stop in cohort.spans()]
    )


def _added(first: Floats, second: Floats) -> Floats:
    """A block lists levels only up to the last that it holds."""
    size = max(first.shape[1], second.shape[1])
    return total(floats([np.pad(each, ((0, 0), (0, size - each.shape[1]))) for each in (first, second)]), 0)


def _level_means(values: Floats, levels: NDArray[np.int32]) -> Floats:
    return floats((np.bincount(levels, values) / np.maximum(np.bincount(levels), 1))[levels])


def _within(columns: OwnColumns, treated: Floats, levels: NDArray[np.int32]) -> Floats:
    """The slopes of the log odds of treatment within levels, after a Newton step by conjugate gradients."""
    residuals = treated - _level_means(treated, levels)
    variance = float(total(residuals * residuals)) / len(treated)
    (gradient,) = columns.sums(residuals[None])
    slopes, direction = np.zeros_like(gradient), gradient
    for _ in range(_STEPS):
        if (size := float(linalg.dot(gradient, gradient))) < 1e-9:
            break
        (moves,) = columns.predict(direction[None])
        curved = (
            variance * columns.sums((moves - _level_means(moves, levels))[None])[0] + _PRECISION * direction
        )
        length = size / max(float(linalg.dot(direction, curved)), 1e-12)
        slopes, gradient = slopes + length * direction, gradient - length * curved
        direction = gradient + float(linalg.dot(gradient, gradient)) / size * direction
    return slopes
