"""What leaving some covariates out would do to this site's estimate, read from its fitted models.

Give each patient another patient's values of those covariates, and predict again. With u and v the changes in
each of the `channels`, half the mean of u v is, to first order, the confounding that the covariates carry.
What the other covariates predict of u and v would still be adjusted for, so it is taken off. Two more swaps
give each patient a second, independent measure, and the covariance of the two says how the bias varies.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from functools import partial
from itertools import product
from typing import Any

import numpy as np

from fedeffect.cohort.flat.encoded import EncodedCohort
from fedeffect.cohort.model_rows import ModelRows, dense_fields
from fedeffect.exact import linalg
from fedeffect.exact.features import FULL_SCALE, accumulate, curvature
from fedeffect.exact.maths import Floats, total
from fedeffect.learner.site.fit_sample import with_arm
from fedeffect.learner.site.predictor import Predictor
from fedeffect.messages.gaps import Gap
from fedeffect.messages.learner.fixed_terms import linear_terms
from fedeffect.messages.proximal.measures import Measures
from fedeffect.messages.request import ScoreRequest
from fedeffect.messages.score.summary import ABLATION_FIGURES, ablated_controls, ablated_outcomes
from fedeffect.scoring.score import channels
from fedeffect.scoring.score.scores import Means

# Rows for each gap (a set of covariates that some site lacks), and for each single covariate: the least, the
# most, and the total over all of them. They are judgements, between time and noise.
# journal/lacking-columns.md checks the results against the true bias.
_GAP_ROWS, _SINGLE_ROWS = (1024, 4096, 32_768), (64, 512, 8192)
_ROWS_PER_TERM = 8  # with fewer, the regression on the other covariates is skipped
_ROWS_AT_ONCE = 8192


def measure(request: ScoreRequest, cohort: EncodedCohort, predictor: Predictor) -> Floats:
    """(each of the request's gaps and then each covariate alone, FIGURES), in standardised units.

    The single covariates are for sites whose gap was not known in time. They skip the regression, which
    overstates what a covariate with a close proxy adds. With a competing event, as many rows follow for the
    time that is lost to either event. Last come the gaps' rows for each negative control.
    """
    bridge, gaps = None, request.gaps
    if request.question.proxies:
        measures = Measures(request.question, request.encoding)
        bridge = channels.Bridge.of(measures, predictor, cohort.read(0, _ROWS_AT_ONCE))
    outcomes = [
        partial(channels.levels, bridge=bridge, in_time=bool(at)) for at in range(ablated_outcomes(request))
    ]
    controls = [partial(channels.of_control, index=at) for at in range(ablated_controls(request))]
    singles = [(index,) for index in range(len(request.encoding.columns))]
    of = partial(_measure, request, cohort, predictor)
    parts = (
        np.hstack([of(outcomes, gaps, adjusted=True), of(outcomes, singles, adjusted=False)]),
        of(controls, gaps, adjusted=True),
    )
    return np.vstack([part.reshape(-1, ABLATION_FIGURES) for part in parts])


def _measure(
    request: ScoreRequest,
    cohort: EncodedCohort,
    predictor: Predictor,
    outcomes: Sequence[Callable[[Means], Floats]],
    gaps: Sequence[Gap],
    *,
    adjusted: bool,
) -> Floats:
    """(outcomes, gaps, FIGURES). Each outcome is given by its channels' levels."""
    plain, count = request.encoding.plain, len(request.encoding.columns)

    def levels(rows: ModelRows) -> Floats:
        means = predictor.predict(rows).means
        return np.array([outcome(means) for outcome in outcomes])

    found = np.zeros((len(outcomes), len(gaps), ABLATION_FIGURES))
    if not found.size:
        return found
    least, most, budget = _GAP_ROWS if adjusted else _SINGLE_ROWS
    rows = cohort.read(0, min(max(budget // len(gaps), least), most))
    sets = [[*gap, *(count + at for at, index in enumerate(plain) if index in gap)] for gap in gaps]
    for place, both in enumerate(_changes(levels, rows, sets)):
        for figures, changes, again in zip(found[:, place], *both, strict=True):
            first, second = (total(u * v, 0) / 2 for u, v in (changes, again))
            bias = _mean(first)
            uneven = math.sqrt(max(_mean(first * second) - bias * _mean(second), 0.0))
            bias = _adjusted(predictor, rows, sets[place], changes, bias) if adjusted else bias
            u, v = np.abs(changes)
            spreads = (math.sqrt(_mean(each * each) / 2) for each in (total(u, 0), total(v, 0) / len(v)))
            figures[:] = bias, *spreads, uneven
    return found


def _changes(
    levels_of: Callable[[ModelRows], Floats], rows: ModelRows, sets: Sequence[list[int]]
) -> Iterator[tuple[Floats, Floats]]:
    """For each set: the changes from a patient's codes to another's, and from a third's to a fourth's."""
    count, others = (
        len(rows.lots),
        [np.roll(rows.codes, len(rows.lots) * part // 4, axis=1) for part in (2, 1, 3)],
    )
    own, step = levels_of(rows), max(_ROWS_AT_ONCE // (3 * count), 1)
    for start in range(0, len(sets), step):
        versions = list(product(sets[start : start + step], others))
        tiled: dict[str, Any] = {
            name: np.tile(part, len(versions)) for name, part in dense_fields(rows).items()
        }
        copies = ModelRows(**tiled)
        for at, (codes, swapped) in enumerate(versions):
            copies.codes[codes, at * count : (at + 1) * count] = swapped[codes]
        levels = np.split(levels_of(copies), len(versions), -1)
        for at in range(0, len(versions), 3):
            yield channels.changes(own, levels[at]), channels.changes(levels[at + 1], levels[at + 2])


def _mean(values: Floats) -> float:
    return float(total(values)) / len(values)


def _adjusted(
    predictor: Predictor, rows: ModelRows, codes: list[int], changes: Floats, plain: float
) -> float:
    """The bias, less the part that the other covariates would still remove.

    The patient's own values and the swapped ones each add `plain` to the covariance of u and v. The other
    covariates can predict only the first part. So the result is the covariance of the residuals, less
    `plain`.
    """
    columns, count = predictor.design.columns, len(rows.lots)
    terms = [(), *linear_terms(columns)]
    if _ROWS_PER_TERM * len(terms) > count:
        return plain
    changes = changes.reshape(-1, count)
    others = rows.codes.copy()
    others[codes] = 0
    features = columns.compile(terms).features(with_arm(replace(rows, codes=others), np.arange(count), True))
    gram, unit = np.zeros((len(terms), len(terms)), np.int64), np.abs(changes).max(1) / 32767 + 1e-30
    curvature(features, features, gram)
    sums = accumulate(features, np.rint(changes / unit[:, None]).astype(np.int16)) * unit[:, None]
    of_u, of_v = np.split(sums, 2)
    slopes = linalg.solve(gram + FULL_SCALE * np.eye(len(terms)), of_u.T).T
    left = (2 * count * plain - float(total((slopes * of_v).ravel()))) / (count - len(terms))
    return left - plain
