"""The final sparse model, which gives the dense learner more covariates: its scores, and the breadth."""

from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedeffect.exact.maths import Floats, exp, floats, total
from fedeffect.exact.message import Message
from fedeffect.exact.rows import Shorts
from fedeffect.exact.sparse import SparseFlags, Whole
from fedeffect.exact.typed_message import from_message, to_message
from fedeffect.messages.learner.problem import CODE_LIMIT, CODE_UNIT, Covariate
from fedeffect.messages.learner.regressions import TREATMENT, Problem
from fedeffect.messages.learner.sparse.columns import Histories, breadth
from fedeffect.messages.learner.sparse.request import COEFFICIENT_UNIT, SHARE_UNIT
from fedeffect.study.conditions import Mask
from fedeffect.study.omop.domains import Domain
from fedeffect.support.caching import cached_property

_KEY = "sparse_model"
_PARTS = 2
_REACHED = 0.7
"""Of the noise's variance in `errors`, about so much gets through the damped steps."""
OF_TREATMENT = [TREATMENT, -3, -2]
"""The places, among a patient's scores, of the propensity's and its parts."""
_CLEAR = 2.5  # standard errors of a coefficient
_LEAST_PART = 0.05  # of the whole score's scale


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
    named: tuple[NamedFlag, ...] = ()
    decisive_domains: tuple[Domain, ...] = ()
    """The optional domains that may hold a flag which clearly sways the treatment."""
    of_prior: int | None = None
    """The place of any model of the treatment of those who had the main outcome by day 0."""

    def message(self) -> Message:
        return to_message(self, _KEY)

    @classmethod
    def of(cls, message: Message) -> "SparseModel | None":
        return from_message(message, _KEY, cls) if _KEY in message.meta else None

    @property
    def scores(self) -> int:
        """How many codes it gives a patient."""
        return len(self.scales) + _PARTS + bool(self.of_prior)

    @property
    def of_noise(self) -> float:
        """The noise's share of the propensity score's variance."""
        sampling, noise = floats(np.maximum(self.errors, [[1], [0]]))
        return self.optimism * float(total(np.square(noise / sampling))) / max(len(noise), 1)

    @property
    def overfit(self) -> float:
        """The share to take off the propensity's scores, to leave about the true score's variance.

        Chance has a share c of theirs, through sampling and noise, so a factor of sqrt(1 - c) would do it.
        But c is measured roughly, and can pass 1. exp(-c / 2) starts alike, and never reverses a score.
        """
        return 1 - float(exp(floats(-(self.optimism + self.of_noise) / (1 + self.of_noise) / 2)))

    def codes(self, flags: SparseFlags) -> Shorts:
        """(scores, rows): each model's score, the parts of the propensity's, and the breadth."""
        coefficients, centres, scales = self._scores
        scores = np.array([*flags.row_sums(coefficients) * COEFFICIENT_UNIT, breadth(flags.lengths)])
        standard = (scores - centres[:, None]) / scales[:, None]
        return np.rint(standard * CODE_UNIT).clip(-CODE_LIMIT, CODE_LIMIT).astype(np.int16)

    def apart(self, codes: Shorts, prior: Mask) -> Shorts:
        """The `codes`, such that those with a `prior` main outcome share no slope with the rest.

        They have their own model's score, and the main one's again, since theirs may rest on few patients.
        """
        assert self.of_prior
        again = codes[TREATMENT] * prior
        codes = codes.copy()
        codes[OF_TREATMENT] *= ~prior
        codes[self.of_prior] *= prior
        return np.insert(codes, self.of_prior, again, axis=0)

    def _lines(self, whole: Floats) -> Floats:
        """(3, flags): the propensity's coefficients and their parts, in COEFFICIENT_UNITs, were they `whole`.

        The lasso shrinks a faint flag far more than a clear one, so one slope would overcorrect the clear.
        The dense learner gets a slope for those alone, and one for what the penalty took off every flag:
        journal/finishing-the-score.md.
        """
        errors = self._errors[0]
        taken = np.sign(whole) * self.penalty * errors * errors * COEFFICIENT_UNIT
        return np.array([whole, whole * (errors > 0) * (np.abs(whole) > _CLEAR * errors), np.rint(taken)])

    @cached_property
    def blurs(self) -> Floats:
        """In codes: how much closer the noise has brought the two arms, on each of `_lines`.

        That is the line's covariance with the noise, which Stein's lemma gives from its response to it. It
        cannot pass the noise's share of a line that only fits chance: journal/noise-in-the-score.md.
        """
        whole, errors = floats(self.coefficients[TREATMENT]), np.maximum(self._errors[0], 1)
        lines, ratios = self._lines(whole), np.square(self._errors[1] / errors)
        responses = (self._lines(whole + errors) - self._lines(whole - errors)) / (2 * errors)
        most = total(lines * (whole + lines[-1]) / (errors * errors) * ratios / (1 + ratios))
        covariances = np.minimum(total(responses * ratios), most)
        return _REACHED * covariances / max(self.information, 1.0) * CODE_UNIT / self._scores[2][OF_TREATMENT]

    @cached_property
    def _errors(self) -> Floats:
        """`errors` for every flag."""
        errors = np.zeros((2, self.histories.width))
        errors[:, self.coefficients[TREATMENT] != 0] = self.errors
        return errors

    @cached_property
    def _scores(self) -> tuple[Whole, Floats, Floats]:
        """The scores' coefficients, centres and scales."""
        whole, *parts = self._lines(floats(self.coefficients[TREATMENT]))
        shares = np.zeros(self.histories.width)
        shares[self.checked] = self.shares * SHARE_UNIT
        # No round has measured the parts, whose flags are taken to be as correlated as the whole score's.
        variances = total(np.square([whole, *parts]) * shares * (1 - shares))
        scales = self.scales[TREATMENT] * np.sqrt((variances[1:] + 1) / (variances[0] + 1))
        return (
            np.vstack([self.coefficients, parts]).astype(np.int64),
            np.insert(self.centres, -1, total(floats(parts) * shares) * COEFFICIENT_UNIT),
            np.insert(self.scales, -1, np.maximum(scales, _LEAST_PART * self.scales[TREATMENT])),
        )


def with_scores(problem: Problem, model: SparseModel) -> Problem:
    """The dense learner's problem, when the scores follow the other rows of `ModelRows.codes`."""
    scores = [Covariate()] * model.scores
    for place in OF_TREATMENT:
        scores[place] = Covariate(overfit=model.overfit)
    return replace(problem, covariates=(*problem.covariates, *scores))
