"""What leaving some covariates out would do to this site's estimate, read from its fitted models.

Give each patient another patient's values of those covariates, and predict again. With u the change in the
log odds of treatment and v the change in the outcome's mean, half the mean of u v is, to first order, the
confounding that the covariates carry. What the other covariates predict of u and v would still be adjusted
for, so it is taken off.
"""

from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np

from fedeffect.estimation.messages.gaps import Gap
from fedeffect.estimation.messages.nuisance.fixed_terms import linear_terms
from fedeffect.estimation.messages.request import ScoreRequest
from fedeffect.estimation.messages.score.summary import ABLATION_FIGURES
from fedeffect.estimation.site.cohort.encoded import EncodedCohort
from fedeffect.estimation.site.nuisance.bias import selection
from fedeffect.estimation.site.nuisance.fit_sample import with_arm
from fedeffect.estimation.site.nuisance.predictor import Predictor
from fedeffect.estimation.site.nuisance.rows import ModelRows
from fedeffect.exact import linalg
from fedeffect.exact.features import FULL_SCALE, accumulate, curvature
from fedeffect.exact.maths import Floats, expit, total

# Rows for each gap (a set of covariates that some site lacks), and for each single covariate: the least, the
# most, and the total over all of them. They are judgements, between time and noise.
# journal/lacking-columns.md checks the results against the true bias.
_GAP_ROWS, _SINGLE_ROWS = (1024, 4096, 32_768), (64, 512, 8192)
_ROWS_PER_TERM = 8  # with fewer, the regression on the other covariates is skipped
_ROWS_AT_ONCE = 8192


def measure(request: ScoreRequest, cohort: EncodedCohort, predictor: Predictor) -> Floats:
    """(each of the request's gaps and then each covariate alone, FIGURES), in standardised units.

    The single covariates are for sites whose gap was not known in time. They skip the regression, which
    overstates what a covariate with a close proxy adds.
    """
    plain, count = request.encoding.plain, len(request.encoding.columns)

    def codes_of(gap: Gap) -> list[int]:
        return [*gap, *(count + at for at, index in enumerate(plain) if index in gap)]

    found = []
    for gaps, (least, most, budget), adjusted in (
        (request.gaps, _GAP_ROWS, True),
        ([(index,) for index in range(count)], _SINGLE_ROWS, False),
    ):
        if gaps:
            rows = cohort.read(0, min(max(budget // len(gaps), least), most))
            sets = list(map(codes_of, gaps))
            for codes, changes in zip(sets, _changes(predictor, rows, sets), strict=True):
                products = total(changes[[0, 0, 1]] * changes[[1, 0, 1]]) / (2 * len(rows.lots))
                bias = _adjusted(predictor, rows, codes, changes, products[0]) if adjusted else products[0]
                found.append([bias, *np.sqrt(products[1:])])
    return np.reshape(found, (-1, ABLATION_FIGURES))


def _changes(predictor: Predictor, rows: ModelRows, sets: Sequence[list[int]]) -> Floats:
    """(set, 2, row): u and v, when each set of codes is taken from the patient half the sample away."""
    count, swapped = len(rows.lots), np.roll(rows.codes, len(rows.lots) // 2, axis=1)
    versions, step, parts = [[], *sets], max(_ROWS_AT_ONCE // count, 1), []
    for start in range(0, len(versions), step):
        some = versions[start : start + step]
        copies = ModelRows(*(np.tile(part, len(some)) for part in vars(rows).values()))
        for at, codes in enumerate(some):
            copies.codes[codes, at * count : (at + 1) * count] = swapped[codes]
        parts.append(predictor.predict(copies).means)
    means = {name: np.concatenate([part[name] for part in parts], -1) for name in parts[0]}
    odds, outcome = (values.reshape(-1, count) for values in (selection(means), _outcome(means)))
    # A change in a chance is bounded, so a large change in its log odds counts for less.
    return np.stack([8 * expit((odds[0] - odds[1:]) / 2) - 4, outcome[0] - outcome[1:]], 1)


def _outcome(means: Mapping[str, Floats]) -> Floats:
    """With censoring the model predicts a seen event, which is rarer than the event."""
    seen = 1 - total(means["censored"].ravel()) / means["censored"].size if "censored" in means else 1.0
    return total(means["outcome"], 0) / (2 * max(float(seen), 0.1))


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
    others = rows.codes.copy()
    others[codes] = 0
    features = columns.compile(terms).features(with_arm(replace(rows, codes=others), np.arange(count), True))
    gram, unit = np.zeros((len(terms), len(terms)), np.int64), np.abs(changes).max(1) / 32767 + 1e-30
    curvature(features, features, gram)
    sums = accumulate(features, np.rint(changes / unit[:, None]).astype(np.int16)) * unit[:, None]
    slopes = linalg.solve(gram + FULL_SCALE * np.eye(len(terms)), sums[0][:, None])[:, 0]
    left = (2 * count * plain - float(linalg.dot(slopes, sums[1]))) / (count - len(terms))
    return left - plain
