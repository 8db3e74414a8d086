"""The final sparse model, which gives the dense learner more covariates: its scores, and the breadth."""

from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedeffect.exact.maths import Floats, floats, total
from fedeffect.exact.message import Message
from fedeffect.exact.rows import Shorts
from fedeffect.exact.sparse import SparseFlags, Whole
from fedeffect.exact.typed_message import from_message, to_message
from fedeffect.messages.learner.problem import CODE_LIMIT, CODE_UNIT, Covariate
from fedeffect.messages.learner.regressions import TREATMENT, Problem
from fedeffect.messages.learner.sparse.columns import Histories, breadth
from fedeffect.messages.learner.sparse.request import COEFFICIENT_UNIT, SHARE_UNIT
from fedeffect.study.omop.domains import Domain
from fedeffect.support.caching import cached_property

_KEY = "sparse_model"
_PARTS = 2
_CLEAR = 2.5  # standard errors of a coefficient
_LEAST_PART = 0.05  # of the whole score's scale
_OVERFIT = 0.65
"""Taking so much of its optimism off a score's slope leaves the variance that is not chance's. It would be
0.5 for a score with little chance in it, and 0.7 for one that is four fifths chance."""
_OVERFIT_IF_SMALL = 0.45
"""A small study's score also misses some of the true variance: journal/small-omop-studies.md."""


class NamedFlag(NamedTuple):
    place: int  # among those that are checked
    concept: int
    name: str
    common_among: str  # the domain under which the baseline table lists it, if it does


@dataclass(frozen=True, eq=False)
class SparseModel:
    """All that a site needs to score its patients' histories, even if it missed every round."""

    histories: Histories
    checked: NDArray[np.int32]
    """The flags that are common enough for their balance to be measured, in rising order."""
    shares: NDArray[np.int32]  # of the patients who have each of those, in SHARE_UNITs
    coefficients: NDArray[np.int16]  # (models, flags), in COEFFICIENT_UNITs
    centres: Floats  # (models + 1,)
    scales: Floats
    errors: NDArray[np.int16]
    """From sampling and from noise, of the propensity's coefficients that are not 0, in COEFFICIENT_UNITs."""
    counted: tuple[str, ...] = ()
    """The sites that had a say in which flags are listed."""
    heard: dict[str, float] = field(default_factory=dict)
    """What each site's patients count for in the propensity model: 1, unless it missed some of the steps."""
    penalty: float = 0.0
    """The propensity model's, on the sum of its coefficients' sizes. It is 0 if nothing could be fitted."""
    information: float = 0.0
    """The sum of e (1 - e) over the rows that were fitted, for their propensities e."""
    optimism: float = 0.0
    """The slope that chance alone gives the propensity's score on those rows."""
    is_small: bool = False
    """Whether it was fitted on so few rows that many codes could not be listed."""
    named: tuple[NamedFlag, ...] = ()
    decisive_domains: tuple[Domain, ...] = ()
    """The optional domains that may hold a flag which clearly sways the treatment."""

    def message(self) -> Message:
        return to_message(self, _KEY)

    @classmethod
    def of(cls, message: Message) -> "SparseModel | None":
        return from_message(message, _KEY, cls) if _KEY in message.meta else None

    @property
    def scores(self) -> int:
        """How many codes it gives a patient."""
        return len(self.scales) + _PARTS

    def codes(self, flags: SparseFlags) -> Shorts:
        """(scores, rows): each model's score, the parts of the propensity's, and the breadth."""
        coefficients, centres, scales = self._lines
        scores = np.array([*flags.row_sums(coefficients) * COEFFICIENT_UNIT, breadth(flags.lengths)])
        standard = (scores - centres[:, None]) / scales[:, None]
        return np.rint(standard * CODE_UNIT).clip(-CODE_LIMIT, CODE_LIMIT).astype(np.int16)

    @cached_property
    def _lines(self) -> tuple[Whole, Floats, Floats]:
        """The scores' coefficients, centres and scales.

        The lasso shrinks a faint flag far more than a clear one, so one slope would overcorrect the clear.
        The dense learner gets a slope for those alone, and one for what the penalty took off every flag:
        journal/finishing-the-score.md.
        """
        whole, shares = floats(self.coefficients[TREATMENT]), np.zeros(self.histories.width)
        shares[self.checked] = self.shares * SHARE_UNIT
        errors = np.zeros_like(whole)
        errors[whole != 0] = self.errors[0]
        taken = np.sign(whole) * self.penalty * errors * errors * COEFFICIENT_UNIT
        parts = np.rint([whole * (np.abs(whole) > _CLEAR * errors), taken])
        # No round has measured the parts, whose flags are taken to be as correlated as the whole score's.
        variances = total(np.square([whole, *parts]) * shares * (1 - shares))
        scales = self.scales[TREATMENT] * np.sqrt((variances[1:] + 1) / (variances[0] + 1))
        return (
            np.vstack([self.coefficients, parts]).astype(np.int64),
            np.insert(self.centres, -1, total(parts * shares) * COEFFICIENT_UNIT),
            np.insert(self.scales, -1, np.maximum(scales, _LEAST_PART * self.scales[TREATMENT])),
        )


def with_scores(problem: Problem, model: SparseModel) -> Problem:
    """The dense learner's problem, when the scores follow the other rows of `ModelRows.codes`."""
    scores = [Covariate()] * model.scores
    share = _OVERFIT_IF_SMALL if model.is_small else _OVERFIT
    overfit = share * model.optimism * float(model.scales[TREATMENT]) / CODE_UNIT
    scores[TREATMENT] = Covariate(overfit=overfit)
    return replace(problem, covariates=(*problem.covariates, *scores))
