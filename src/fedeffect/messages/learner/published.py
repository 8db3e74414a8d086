"""All that the combiner may know of the models in a Score request. It reads no term or coefficient itself."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.maths import Floats, exp, expit, floats, total
from fedeffect.exact.message import Message
from fedeffect.exact.rows import Shorts
from fedeffect.messages.learner.linear import Linear
from fedeffect.messages.learner.models import FIRST_LINE, SharedModels
from fedeffect.messages.learner.regressions import CENSORED, OBSERVED, TREATMENT
from fedeffect.messages.learner.sparse.model import NamedFlag, SparseModel
from fedeffect.messages.learner.sparse.request import SHARE_UNIT


class Predictor:
    """The shared models, as a function of patients' codes."""

    def __init__(self, request: Message) -> None:
        self._models = SharedModels.of(request)
        self._linear = Linear(self._models.coefficients * self._models.basis.scales)

    @property
    def width(self) -> int:
        """The codes that they read."""
        return len(self._models.problem.covariates)

    def seen_share(self, covariate: int, blank: int) -> float:
        """About the share of the fitted rows that had a value of this covariate, given a blank's code."""
        columns = self._models.columns
        lines = np.flatnonzero((columns.covariate == covariate) & (columns.level != blank))
        return float(total(self._models.mean_squares[FIRST_LINE + lines])) if len(lines) else 0.0

    def by_arm(self, codes: Shorts) -> tuple[Floats, Floats]:
        """(arms, patients): the chance of being in the arm with a known outcome, and that outcome's mean."""
        models = self._models
        names = [model.name for model in models.problem.models]
        patients = codes.shape[1]
        seen = np.empty((2, patients))
        means = np.empty((2, patients))
        for arm in (0, 1):
            in_arm = np.vstack([codes, np.full(patients, arm, np.int16)])
            predictors = dict(zip(names, self._linear.of_codes(models.basis.fmap, in_arm), strict=True))
            seen[arm] = expit((2 * arm - 1) * predictors["treatment"])
            if OBSERVED[arm] in predictors:
                seen[arm] *= expit(predictors[OBSERVED[arm]])
            if CENSORED[arm] in predictors:  # by half way through follow-up
                seen[arm] *= exp(-exp(np.minimum(predictors[CENSORED[arm]], 2.0)) / 2)
            is_linear = models.linear[names.index("outcome")]
            means[arm] = predictors["outcome"] if is_linear else expit(predictors["outcome"])
        return seen, means


@dataclass(frozen=True)
class HistoryFlags:
    """The flags in patients' histories whose balance is measured."""

    numbers: NDArray[np.int32]  # among all the flags, in which a concept's windows are adjacent
    shares: Floats  # of the patients who have each
    named: tuple[NamedFlag, ...]
    selected: int
    """How many of all the flags the propensity model uses."""

    @classmethod
    def of(cls, model: SparseModel) -> "HistoryFlags":
        selected = int(np.count_nonzero(model.coefficients[TREATMENT]))
        return cls(model.checked, floats(model.shares) * SHARE_UNIT, model.named, selected)
