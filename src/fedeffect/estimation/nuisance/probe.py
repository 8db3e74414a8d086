"""An estimate of the outcome model's error, far too noisy to predict with but almost free of bias.

It is one Newton step, with next to no penalty, on up to 2,000 features. The sum over rows of the score's
weight times this estimate, fitted to other patients, is a U-statistic for the part of the score's bias that
those features span. With k features and n rows its noise is only sqrt(k / n) standard errors, since it
multiplies the noise of the treatment by that of the outcome. So it sees what no search could confirm.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from functools import reduce

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.blocks import each_block
from fedeffect.estimation.nuisance.correction import Predictor
from fedeffect.estimation.nuisance.inputs import Cohort, Rows
from fedeffect.estimation.nuisance.likelihood import Gram, Index, Linear
from fedeffect.estimation.nuisance.newton import factorise
from fedeffect.estimation.nuisance.plan import fit_rows
from fedeffect.estimation.nuisance.reading import Reading, read
from fedeffect.estimation.nuisance.sample import BLOCK_ROWS
from fedeffect.estimation.nuisance.variants import Variants
from fedeffect.exact import linalg
from fedeffect.exact.features import FULL_SCALE, accumulate, take
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.random import Stream

LEAST_ROWS = 25_000
"""With less, the features that the noise allows would see too little. Rows count by `Reading.worth`."""

_GROUPS = 6
_MOST_FEATURES, _ROWS_PER_FEATURE, _GRAM_ROWS_PER_FEATURE = 2000, 75, 8
_RIDGE = 3e-5  # as a share of the constant's curvature
_WILDEST = 5.0  # times the step's expected noise; beyond lie rows unlike any that gave the curvature
_UNIT, _LARGEST = 2048, 15.0  # of residuals and weights, which are summed in 16 bits


@dataclass(frozen=True)
class Probe:
    variants: Variants
    steps: list[Linear]  # for each group of patients, fitted to the other groups
    largest: float  # change in the linear predictor
    sure: float  # the size of the bias seen in the rows that it was fitted to, less one standard error

    def error(self, rows: Rows, reading: Reading) -> Floats:
        """The outcome's true mean less its fitted one, in either arm."""
        error, codes = np.empty(len(rows.lots)), self.variants.codes(rows, reading)
        for step, members in zip(self.steps, _groups(rows), strict=True):
            error[members] = step.of_codes(self.variants.fmap, take(codes, members))[0]
        return error.clip(-self.largest, self.largest) * reading.slope


def fit_probe(cohort: Cohort, predictor: Predictor, sample: Rows, reading: Reading) -> Probe:
    """The sample may be any of the cohort's rows."""
    problem, count = predictor.design.plan.problem, len(sample.lots)
    stop, recorded = min(cohort.rows, fit_rows(problem)), max(int(reading.known.sum()), 1) / count
    size = min(int(reading.worth * stop) // _ROWS_PER_FEATURE + 2, _MOST_FEATURES)
    variants = Variants.of(
        predictor.design, size, Stream(problem.seed, "probe", cohort.rows), sample, reading
    )
    factor = _curvature(
        variants, cohort, predictor, min(int(_GRAM_ROWS_PER_FEATURE * size / reading.worth), stop)
    )
    counts, scores, pulls = _sums(variants, cohort, predictor, stop)
    others = (total(scores, 0) - scores) / np.maximum(total(counts) - counts, 1)[:, None]
    steps = linalg.solve_factored(factor, others.T).T
    noise = math.sqrt(reading.noise * size / (recorded * stop))  # of the error, in the outcome's units
    seen = abs(float(total(linalg.dot(steps, pulls)))) / stop
    doubt = noise * math.sqrt(float(total(np.square(reading.weight))) / count / stop)
    largest = _WILDEST * noise / max(float(total(reading.slope)) / count, 1e-9)
    return Probe(variants, [Linear(step[None]) for step in steps], largest, max(seen - doubt, 0.0))


def _groups(rows: Rows) -> Iterator[Index]:
    group = rows.lots % _GROUPS
    return (np.flatnonzero(group == number) for number in range(_GROUPS))


def _curvature(variants: Variants, cohort: Cohort, predictor: Predictor, stop: int) -> Floats:
    """The factor of the mean curvature, over those of the leading rows that have an outcome."""
    gram, count = Gram(len(variants.fmap)), 0
    for start in range(0, stop, BLOCK_ROWS):
        rows = cohort.read(start, min(start + BLOCK_ROWS, stop))
        reading = read(predictor.models, predictor.predict(rows).means, rows)
        known = np.flatnonzero(reading.known)
        if len(known):
            gram.add(variants.fmap.features(take(variants.codes(rows, reading), known)), reading.slope[known])
            count += len(known)
    matrix = gram.matrix(1.0, stop)
    del gram
    matrix /= max(count, 1)
    return factorise(matrix, np.full(len(matrix), _RIDGE * max(matrix[0, 0], 1e-6)))


def _sums(
    variants: Variants, cohort: Cohort, predictor: Predictor, stop: int
) -> tuple[Floats, Floats, Floats]:
    """For each group: its rows with an outcome, and each feature's sums of residuals and of weights."""

    def sum_block(start: int, end: int) -> NDArray[np.int64]:
        rows = cohort.read(start, end)
        reading = read(predictor.models, predictor.predict(rows).means, rows)
        values, codes = (
            np.array([reading.residual, reading.weight * reading.slope]),
            variants.codes(rows, reading),
        )
        whole = np.rint(values.clip(-_LARGEST, _LARGEST) * _UNIT).astype(np.int16)
        sums = np.empty((_GROUPS, 2, 1 + len(variants.fmap)), np.int64)
        for pair, members in zip(sums, _groups(rows), strict=True):
            pair[:, 0] = np.count_nonzero(reading.known[members])
            pair[:, 1:] = accumulate(variants.fmap.features(take(codes, members)), whole.take(members, 1))
        return sums

    length = _GROUPS * BLOCK_ROWS // 2
    spans = ((start, min(start + length, stop)) for start in range(0, stop, length))
    sums = reduce(np.add, each_block(sum_block, spans, cohort.workspace))
    scaled = sums[:, :, 1:] / (_UNIT * FULL_SCALE)
    return sums[:, 0, 0].astype(np.float64), scaled[:, 0], scaled[:, 1]
