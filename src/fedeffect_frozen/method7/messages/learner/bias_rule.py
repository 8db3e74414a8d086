"""The one rule for the bias that the learner leaves. journal/bias-rule.md has the trials.

The interval allows the estimate to move on, in the same direction, by twice as far as the last refinements
moved it. Those are the weak terms, shared or a site's own, and the balancing.
"""

from ...exact.maths import Floats, total

FURTHER = 2.0


def further_move(evidence: Floats, noise_variances: Floats) -> float:
    """How far above the estimate an unbiased one may lie, or below it if this is negative.

    It takes the means of `Fitted.evidence` over a population, and the variances of the noise on them. The
    interval's end on that side allows for a bias of this size, and the other end for none.
    """
    move = float(total(evidence))
    noise = 4 * float(total(noise_variances))  # a move within two deviations of the noise is no evidence
    if move * move <= noise:
        return 0.0
    return FURTHER * (move - noise / move)
