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
from fedeffect.estimation.nuisance.inputs import CODE_LIMIT, CODE_UNIT, Cohort, Rows
from fedeffect.estimation.nuisance.likelihood import Gram, Index, Linear
from fedeffect.estimation.nuisance.newton import factorise
from fedeffect.estimation.nuisance.plan import fit_rows
from fedeffect.estimation.nuisance.reading import Reading, read
from fedeffect.estimation.nuisance.sample import BLOCK_ROWS
from fedeffect.estimation.nuisance.terms import Map
from fedeffect.estimation.nuisance.variants import probe_map
from fedeffect.exact import linalg
from fedeffect.exact.features import FULL_SCALE, accumulate, take
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.random import Stream

LEAST_ROWS = 25_000
"""At a smaller site, the features that the noise allows would see too little."""

_GROUPS = 6
_MOST_FEATURES, _ROWS_PER_FEATURE, _GRAM_ROWS_PER_FEATURE = 2000, 75, 8
_RIDGE = 3e-5  # as a share of the constant's curvature
_WILDEST = (
    5.0  # in units of the step's expected noise. Beyond it lie rows that the curvature's subsample missed
)
_RESIDUAL_UNIT, _WORST_RESIDUAL = 2048, 15.0


@dataclass(frozen=True)
class Features:
    """The probe's map, and the scale on which it reads the fitted outcome."""

    fmap: Map
    centre: float
    spread: float

    def codes(self, rows: Rows, reading: Reading, members: Index) -> NDArray[np.int16]:
        codes = np.empty((len(rows.codes) + 1, len(members)), np.int16)
        take(rows.codes, members, codes[:-1])
        standard = (reading.prognosis[members] - self.centre) * (CODE_UNIT / self.spread)
        codes[-1] = np.rint(standard).clip(-CODE_LIMIT, CODE_LIMIT)
        return codes


@dataclass(frozen=True)
class Probe:
    features: Features
    steps: list[Linear]  # for each group of patients, fitted to the other groups
    largest: float  # change in the linear predictor

    def error(self, rows: Rows, reading: Reading) -> Floats:
        """The outcome's true mean less its fitted one, in either arm."""
        error = np.empty(len(rows.lots))
        for step, members in zip(self.steps, _groups(rows), strict=True):
            error[members] = step.of_codes(self.features.fmap, self.features.codes(rows, reading, members))[0]
        return error.clip(-self.largest, self.largest) * reading.slope


def fit_probe(cohort: Cohort, predictor: Predictor, leading: Reading) -> Probe:
    """`leading` is of any sample of the cohort."""
    design = predictor.design
    stop = min(cohort.rows, fit_rows(design.plan.problem))
    recorded = max(int(leading.known.sum()), 1) / len(leading.known)
    size = min(int(recorded * stop) // _ROWS_PER_FEATURE + 2, _MOST_FEATURES)
    centre = float(total(leading.prognosis)) / len(leading.prognosis)
    variance = float(total(np.square(leading.prognosis - centre))) / len(leading.prognosis)
    fmap = probe_map(design, size, Stream(design.plan.problem.seed, "probe", cohort.rows))
    features = Features(fmap, centre, max(math.sqrt(variance), 1e-6))
    factor = _curvature(features, cohort, predictor, min(int(_GRAM_ROWS_PER_FEATURE * size / recorded), stop))
    sums, counts = _scores(features, cohort, predictor, stop)
    others = (sums.sum(axis=0) - sums) / np.maximum(counts.sum() - counts, 1)[:, None]
    steps = linalg.solve_factored(factor, others.T / (_RESIDUAL_UNIT * FULL_SCALE)).T
    slope = max(float(total(leading.slope)) / len(leading.slope), 1e-9)
    noise = math.sqrt(leading.noise * size / max(int(counts.sum()), 1)) / slope
    return Probe(features, [Linear(step[None]) for step in steps], _WILDEST * noise)


def _groups(rows: Rows) -> Iterator[Index]:
    group = rows.lots % _GROUPS
    return (np.flatnonzero(group == number) for number in range(_GROUPS))


def _curvature(features: Features, cohort: Cohort, predictor: Predictor, stop: int) -> Floats:
    """The factor of the mean curvature, over those of the leading rows that have an outcome."""
    gram, count = Gram(len(features.fmap)), 0
    for start in range(0, stop, BLOCK_ROWS):
        rows = cohort.read(start, min(start + BLOCK_ROWS, stop))
        reading = read(predictor.models, predictor.predict(rows).means, rows)
        known = np.flatnonzero(reading.known)
        if len(known):
            gram.add(features.fmap.features(features.codes(rows, reading, known)), reading.slope[known])
            count += len(known)
    matrix = gram.matrix(1.0, stop)
    del gram
    matrix /= max(count, 1)
    return factorise(matrix, np.full(len(matrix), _RIDGE * max(matrix[0, 0], 1e-6)))


def _scores(
    features: Features, cohort: Cohort, predictor: Predictor, stop: int
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """For each group, the exact sums of residual times feature, and how many rows have an outcome."""

    def sum_block(start: int, end: int) -> NDArray[np.int64]:
        rows = cohort.read(start, end)
        reading = read(predictor.models, predictor.predict(rows).means, rows)
        whole = np.rint(reading.residual.clip(-_WORST_RESIDUAL, _WORST_RESIDUAL) * _RESIDUAL_UNIT)
        sums = np.empty((_GROUPS, 1 + len(features.fmap)), np.int64)
        for row, members in zip(sums, _groups(rows), strict=True):
            block = features.fmap.features(features.codes(rows, reading, members))
            row[0] = np.count_nonzero(reading.known[members])
            row[1:] = accumulate(block, whole[None, members].astype(np.int16))[0]
        return sums

    length = _GROUPS * BLOCK_ROWS // 2
    spans = ((start, min(start + length, stop)) for start in range(0, stop, length))
    sums = reduce(np.add, each_block(sum_block, spans, cohort.workspace))
    return sums[:, 1:], sums[:, 0]
