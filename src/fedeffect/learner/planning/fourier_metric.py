"""The metric under which frequencies are drawn: the pooled models' average outer product of gradients.

So frequencies are high along the directions in which the searched models bend. The linear part is left out,
since the linear terms already have it. See journal/fourier-models.md.

Constants that name no source are judgements, with no recorded tuning.
"""

import numpy as np

from fedeffect.exact.linalg import cholesky, diagonal, eigh, matmul
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.random import Stream
from fedeffect.messages.learner.design import Design
from fedeffect.messages.learner.fourier_features import FrequencyLaw
from fedeffect.messages.learner.linear import Linear
from fedeffect.messages.learner.problem import CODE_LIMIT, CODE_UNIT

_PATIENTS = 2048  # simulated patients, over whom the gradients are averaged
_MOST_INPUTS, _MOST_TRIED = 24, 200  # the columns that the features read, and the candidates for those
_SPEED = 2.2
"""The standard deviation, over patients, of a typical feature's phase. It was tuned together with the ridge:
journal/fourier-models.md."""
_EVEN = 0.02  # the share of the metric that favours no direction


def learned_law(design: Design, correlation: Floats, count: int, free: int) -> FrequencyLaw:
    """The frequencies' distribution.

    `correlation` is that of the leading columns: the numbers, or the indicators if there are no numbers.
    """
    columns, problem = design.columns, design.plan.problem
    tried, stream = min(len(correlation), _MOST_TRIED), Stream(problem.seed, "metric")
    codes = stream.integers(
        np.c_[[max(c.levels, 1) for c in problem.covariates] + [2]], (len(problem.covariates) + 1, _PATIENTS)
    )
    if columns.numbers:
        normal = matmul(cholesky(correlation), stream.normal((len(correlation), _PATIENTS)))
        codes[columns.covariate[: len(normal)]] = np.rint(CODE_UNIT * normal.clip(-3.4, 3.4))
    mean = total(design.candidates[0], axis=0) / design.plan.folds
    linear, fmap = Linear(design.spread(mean)[list(problem.guides)]), columns.compile(design.terms)
    slopes = np.zeros((len(problem.guides), tried, _PATIENTS))
    for index in range(min(tried, columns.numbers)):
        for sign in (1, -1):
            moved = codes.copy()
            moved[columns.covariate[index]] += sign * CODE_UNIT // 2
            slopes[:, index] += sign * linear.of_codes(
                fmap, moved.clip(-CODE_LIMIT, CODE_LIMIT).astype(np.int16)
            )
    slopes -= total(slopes)[..., None] / _PATIENTS
    metric = _EVEN * np.eye(tried) / tried
    for model in slopes:
        products = matmul(model, model.T)
        metric += products / (float(total(diagonal(products))) + 1e-30)
    inputs = np.sort(np.argsort(-diagonal(metric), kind="stable")[:_MOST_INPUTS])
    values, vectors = eigh(metric[np.ix_(inputs, inputs)])
    values = np.maximum(values, 0.0)
    root = vectors * np.sqrt(values * np.sqrt(values))  # the metric to the power 1.5 did best
    root *= _SPEED / np.sqrt(total((matmul(correlation[np.ix_(inputs, inputs)], root) * root).ravel()))
    rows = tuple(tuple(round(value, 4) for value in row) for row in root.tolist())
    return FrequencyLaw(tuple(inputs.tolist()), rows, count, free, problem.seed)
