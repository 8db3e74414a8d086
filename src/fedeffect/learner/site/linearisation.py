"""The fitted models to first order, from which the bias is estimated in the same way for any learner."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.model_rows import ModelRows
from fedeffect.exact.features import FULL_SCALE, accumulate, take
from fedeffect.exact.maths import Floats, logit, total
from fedeffect.exact.rows import Shorts
from fedeffect.learner.site.fit_sample import BLOCK_ROWS
from fedeffect.learner.site.likelihood import Gram
from fedeffect.messages.learner.problem import Model
from fedeffect.messages.learner.terms import Map

_EDGE, _LEAST_CHANCE, _USUAL_SLOPE = 1e-6, 0.005, 0.1
"""Judgements: floors on a chance, in log odds and in weights, and the p (1 - p) under which events count as
rare."""
VALUE_UNIT, LARGEST_VALUE = 2048, 15.0  # values are clipped, and summed in 16 bits: 15 x 2048 < 2**15


@dataclass(frozen=True)
class Linearisation:
    """To first order, the score's bias is the mean of `slope` times the errors of two linear predictors.

    One is `prognosis`, the outcome's, and the other decides who is weighted: see `bias.selection`.
    """

    prognosis: Floats
    slope: Floats  # of the outcome's mean in its linear predictor
    residual: Floats  # 0 where not known
    known: NDArray[np.bool_]
    weight: Floats  # of the residual in the effect's score, roughly

    @property
    def worth(self) -> float:
        """What a row is worth to a probe: less than 1 where outcomes are missing, or events are rare."""
        count = len(self.slope)
        return (
            max(int(self.known.sum()), 1) / count * min(float(total(self.slope)) / count / _USUAL_SLOPE, 1.0)
        )

    @property
    def noise(self) -> float:
        """The outcome's residual variance."""
        return float(total(np.square(self.residual))) / max(int(self.known.sum()), 1)


def linearise(models: Sequence[Model], means: Mapping[str, Floats], rows: ModelRows) -> Linearisation:
    """The first model is the treatment's, and the second the outcome's."""
    control, treated = means[models[1].name]
    residual = (rows.labels[1] - np.where(rows.treated, treated, control)) * rows.known[1]
    mean, propensity = (control + treated) / 2, means[models[0].name].clip(_LEAST_CHANCE, 1 - _LEAST_CHANCE)
    weight = 1 / (propensity - ~rows.treated)
    if "observed" in means:
        weight *= rows.known[1] / np.maximum(np.where(rows.treated, *means["observed"][::-1]), _LEAST_CHANCE)
    if models[1].link == "identity":
        return Linearisation(mean, np.ones_like(mean), residual, rows.known[1], weight)
    return Linearisation(log_odds(mean), mean * (1 - mean), residual, rows.known[1], weight)


def projections(fmap: Map, codes: Shorts, values: Floats, weight: Floats) -> tuple[Floats, Floats]:
    """The features' Gram matrix, and their sums against each row of `values`, under weights of at most 1."""
    whole = np.rint(values.clip(-LARGEST_VALUE, LARGEST_VALUE) * (weight * VALUE_UNIT)).astype(np.int16)
    gram, sums = Gram(len(fmap)), np.zeros((len(values), len(fmap)), np.int64)
    for start in range(0, len(weight), BLOCK_ROWS):
        members = np.arange(start, min(start + BLOCK_ROWS, len(weight)))
        features = fmap.features(take(codes, members))
        gram.add(features, weight[members])
        sums += accumulate(features, whole[:, members])
    return gram.matrix(1.0, len(weight)), sums / (VALUE_UNIT * FULL_SCALE)


def log_odds(chance: Floats) -> Floats:
    return logit(chance.clip(_EDGE, 1 - _EDGE))
