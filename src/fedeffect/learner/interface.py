"""All that the scores may know of the learner."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Protocol, TypeVar

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.blocks import Span
from fedeffect.exact.fused import fused
from fedeffect.exact.maths import Floats
from fedeffect.study.model import Estimand

Result = TypeVar("Result")


@dataclass(frozen=True)
class Fitted:
    """What the models say of a block of n rows, with outcomes in standardised units."""

    propensity: Floats  # (n,)
    weights: Floats
    """(n,): each row's weight in its own arm. It is h(e) / P(that arm), corrected to balance the features.

    The tilt h is the estimand's: 1, e or e (1 - e). The weights match each arm to a population in which a
    row counts h(e) + h'(e) (treated - e): 1, `treated`, or (treated - e) squared. They are never negative,
    and do not allow for missing outcomes.
    """
    means: Mapping[str, Floats]
    """By model: (2, n) for control and treated if it is by arm, and otherwise (n,).

    In a survival study, "event", "censored" and "competing" are hazards, for each whole follow-up.
    """
    expected: Floats
    """(n,): the effect that the shared models alone predict, whatever the site's own outcomes say."""
    evidence: Floats
    """(k, n): terms whose means over a population are the evidence of the bias that is left in its effect.

    Like the scores they carry the tilt, so a mean is their sum over the population's size. `bias_rule.py`
    names them, and turns the means into a bound.
    """
    calibrated: Floats | None = None
    """(n,): the propensity with its overfitting taken out, if it was overfitted on purpose."""
    shared_gaps: Mapping[str, Floats] = field(default_factory=dict)
    """As `expected`, for each model by arm that is no hazard."""
    refinement: Floats | float = 0.0
    """(n,): what the weak terms and the balancing added to each weight, signed by its arm. Times a further
    outcome's residual, it is that outcome's `evidence`."""
    kept: NDArray[np.bool_] | None = None
    """(n,): the rows that are counted as patients, if not all are. The others may still have weights."""
    own_weights: Mapping[int, Floats] = field(default_factory=dict)
    """(n,), by an outcome's number: those that it takes in place of the `weights`, if any differ."""
    chosen_later: bool = False
    """Whether an arm's rows depend on how long each was followed, so that only its weights show its loss."""

    @property
    def described(self) -> Floats:
        """The propensity by which overlap is reported."""
        return self.propensity if self.calibrated is None else self.calibrated

    @property
    def stands_for(self) -> Floats:
        """(n,): each row's weight in a model of its arm's loss."""
        return self.weights if self.chosen_later else np.ones(len(self.weights))

    @classmethod
    def joined(cls, pieces: Sequence[tuple["Fitted", slice]]) -> "Fitted":
        """Those rows of each, in turn. One piece is not copied."""
        return cls(**_joined([vars(fitted) for fitted, _ in pieces], [rows for _, rows in pieces]))


def _joined(values: Sequence[Any], rows: Sequence[slice]) -> Any:
    """As a closure it would refer to itself, and hold each page until the collector of cycles came by."""
    if isinstance(values[0], Mapping):
        return {name: _joined([each[name] for each in values], rows) for name in values[0]}
    if not isinstance(values[0], np.ndarray):
        return values[0]
    parts = [each[..., its] for each, its in zip(values, rows, strict=True)]
    return parts[0] if len(parts) == 1 else np.concatenate(parts, axis=-1)


@fused
def in_own_arm(treated: NDArray[Any], by_arm: Floats) -> Floats:
    """Each row's value, from (arms, ..., rows), or from (arms, ..., 1) if an arm's rows share it."""
    return np.where(treated, by_arm[1], by_arm[0])


def members_of(estimand: Estimand, propensity: Floats, treated: NDArray[Any]) -> Floats:
    """How far each row counts in the estimand's population: h(e) + h'(e) (treated - e)."""
    if estimand == "ate":
        return np.ones_like(propensity)
    if estimand == "att":
        return treated.astype(np.float64)
    return np.square(treated - propensity)


class SiteFit(Protocol):
    """The shared models, adapted to one site's cohort. It is safe to use from several threads."""

    @property
    def freedom(self) -> float:
        """The degrees of freedom that the outcome's model spent on the very rows that it predicts."""

    def of_rows(self, start: int, stop: int) -> Fitted: ...

    def each(self, work: Callable[[int, int, Fitted], Result], spans: Sequence[Span]) -> Iterator[Result]:
        """The work on each of the cohort's blocks, in order. It may cut them further, between patients."""
