"""Measures the bias that is left after a neural network, as far as a thousand random features span it.

It is a U-statistic: the score's weights in each block of rows, against the outcome's residuals in the other
blocks, both projected on the features. With k features and n rows its noise is only sqrt(k / n) standard
errors, since it multiplies the noise of the treatment by that of the outcome. So it sees terms too weak for a
search to select. It is too noisy to use at one site, and the combiner pools it.
"""

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.blocks import each_block
from fedeffect.cohort.model_rows import Cohort, ModelRows
from fedeffect.exact import linalg
from fedeffect.exact.features import FULL_SCALE, take
from fedeffect.exact.maths import total
from fedeffect.exact.random import Stream
from fedeffect.learner.site.fit_sample import BLOCK_ROWS
from fedeffect.learner.site.likelihood import Gram
from fedeffect.learner.site.linearisation import LARGEST_VALUE, VALUE_UNIT, Linearisation, linearise
from fedeffect.learner.site.predictor import Predictor
from fedeffect.learner.site.variants import Variants
from fedeffect.messages.learner.quadratic import factorise
from fedeffect.messages.score.bias_evidence import MOST_PROBE_ROWS, PROBE_FEATURES

# journal/bias-allowance.md compares values of _RIDGE. The sizes are judgements.
_LEAST_ROWS = 75_000
"""With fewer, the features would be too many for the events. Rows count by `Linearisation.worth`."""
_GROUP_ROWS = 16_384
_RIDGE = 3e-5  # as a share of the constant's curvature


def measured_bias(
    cohort: Cohort, predictor: Predictor, sample: ModelRows, linearised: Linearisation
) -> float:
    """Zero at a site that is too small. `sample` is the cohort's first rows, about eight for each feature."""
    stop, design, length = min(cohort.rows, MOST_PROBE_ROWS), predictor.design, len(sample.lots)
    if stop * linearised.worth < _LEAST_ROWS:
        return 0.0
    variants = Variants.of(
        design, PROBE_FEATURES, Stream(design.plan.problem.seed, "probe"), sample, linearised
    )
    gram = Gram(len(variants.fmap))
    curved = _add(gram, variants, sample, linearised)
    for start in range(length, round(1 / linearised.worth) * length, length):
        rows = cohort.read(start, start + length)
        curved += _add(gram, variants, rows, _linearised(predictor, rows))
    matrix = gram.matrix(1.0, curved) / curved
    factor = factorise(matrix, np.full(len(matrix), _RIDGE * max(matrix[0, 0], 1e-6)))

    def sum_group(start: int, end: int) -> tuple[int, NDArray[np.int64]]:
        rows = cohort.read(start, end)
        seen = _linearised(predictor, rows)
        values = np.array([seen.residual, seen.weight * seen.slope]).clip(-LARGEST_VALUE, LARGEST_VALUE)
        whole = np.rint(values * VALUE_UNIT).astype(np.int16)
        return int(np.count_nonzero(seen.known)), variants.fmap.accumulate(variants.codes(rows, seen), whole)

    # A patient's rows are adjacent, so next to none are paired with their own.
    spans = [(start, min(start + _GROUP_ROWS, stop)) for start in range(0, stop, _GROUP_ROWS)]
    counts, sums = map(np.array, zip(*each_block(sum_group, spans, cohort.workspace), strict=True))
    scores, weights = sums.swapaxes(0, 1) / (VALUE_UNIT * FULL_SCALE)
    others = (total(scores, 0) - scores) / np.maximum(counts.sum() - counts, 1)[:, None]
    return float(total(linalg.dot(linalg.solve_factored(factor, others.T).T, weights))) / stop


def _linearised(predictor: Predictor, rows: ModelRows) -> Linearisation:
    return linearise(predictor.models, predictor.predict(rows).means, rows)


def _add(gram: Gram, variants: Variants, rows: ModelRows, linearised: Linearisation) -> int:
    """Adds the curvature of the rows that have an outcome, and gives their number."""
    codes, known = variants.codes(rows, linearised), np.flatnonzero(linearised.known)
    for start in range(0, len(known), BLOCK_ROWS):
        some = known[start : start + BLOCK_ROWS]
        gram.add(variants.fmap.features(take(codes, some)), linearised.slope[some])
    return len(known)
