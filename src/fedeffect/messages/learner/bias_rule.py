"""The one rule for the bias that the learner leaves. journal/bias-rule.md has the trials.

The interval allows the estimate to move on, in the same direction, by twice as far as the last refinements
moved it. Those are the weak shared terms, the sites' own terms and the balancing.
"""

from fedeffect.exact.maths import Floats, total

EVIDENCE = ("weak terms", "balancing")
"""The rows of `Fitted.evidence`: how far each of the last refinements moved the estimate."""

_FURTHER = 2.0


def further_move(evidence: Floats, noise_variances: Floats) -> float:
    """How far above the estimate an unbiased one may lie, or below it if this is negative.

    It takes the means of `Fitted.evidence` over a population, and the variances of the noise on them. The
    interval's end on that side allows for a bias of this size, and the other end for none.
    """
    move = float(total(evidence))
    noise = float(total(noise_variances))
    if move * move <= noise:
        return 0.0
    return _FURTHER * (move - noise / move)


def bias_bound(evidence: Floats, noise_variances: Floats, standard_error: float) -> float:
    """The size of `further_move`, for an interval that must be symmetric. That costs twice the width."""
    return abs(further_move(evidence, noise_variances))
