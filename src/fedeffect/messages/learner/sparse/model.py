"""The final sparse model, which gives the dense learner more covariates: its scores, and the breadth."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedeffect.exact.maths import Floats
from fedeffect.exact.message import Message
from fedeffect.exact.rows import Shorts
from fedeffect.exact.sparse import SparseFlags
from fedeffect.exact.typed_message import from_message, to_message
from fedeffect.messages.learner.problem import CODE_LIMIT, CODE_UNIT, Covariate
from fedeffect.messages.learner.regressions import TREATMENT, Problem
from fedeffect.messages.learner.sparse.columns import Histories, breadth
from fedeffect.messages.learner.sparse.request import COEFFICIENT_UNIT
from fedeffect.study.omop.domains import Domain

_KEY = "sparse_model"
_OVERFIT = 0.65
"""Taking so much of its optimism off a score's slope leaves the variance that is not chance's. It would be
0.5 for a score with little chance in it, and 0.7 for one that is four fifths chance."""
_OVERFIT_IF_SMALL = 0.27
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

    def codes(self, flags: SparseFlags) -> Shorts:
        """(models + 1, rows)."""
        scores = flags.row_sums(self.coefficients.astype(np.int64)) * COEFFICIENT_UNIT
        standard = (np.array([*scores, breadth(flags.lengths)]) - self.centres[:, None]) / self.scales[
            :, None
        ]
        return np.rint(standard * CODE_UNIT).clip(-CODE_LIMIT, CODE_LIMIT).astype(np.int16)


def with_scores(problem: Problem, model: SparseModel) -> Problem:
    """The dense learner's problem, when the scores follow the other rows of `ModelRows.codes`."""
    scores = [Covariate()] * len(model.scales)
    share = _OVERFIT_IF_SMALL if model.is_small else _OVERFIT
    overfit = share * model.optimism * float(model.scales[TREATMENT]) / CODE_UNIT
    scores[TREATMENT] = Covariate(overfit=overfit)
    return replace(problem, covariates=(*problem.covariates, *scores))
