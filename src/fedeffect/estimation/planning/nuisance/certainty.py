"""Which of the shared models predict beyond doubt, so that a site may be judged against them."""

import math

from fedeffect.estimation.disclosure.pooled_gradient import GradientNoise
from fedeffect.estimation.messages.nuisance import packed_curvature
from fedeffect.estimation.messages.nuisance.design import Design, DesignHeader
from fedeffect.exact.linalg import dot, matvec
from fedeffect.exact.message import Message

_LEAST_SITES = 3  # so that a miscoded one is outvoted


def sure_models(request: Message, memo: Message) -> tuple[int, ...]:
    """From the round that asks for gradients, and none from any other.

    A model's Wald statistic, without the arm's terms, must be beyond what unshrunk noise would give.
    """
    if DesignHeader.of(request).task != "gradient" or len(memo.meta["expanded"]) < _LEAST_SITES:
        return ()
    design, sure = Design.of(request), []
    for m in design.plan.problem.guides:
        if f"{m}.scale" not in memo.arrays:
            continue
        plain = [design.columns.arm not in design.terms[at] for at in design.pooled[m]]
        coefficients, terms = design.candidates[0, 0, design.parts[m]] * plain, sum(plain)
        curvature = packed_curvature.square(memo.arrays[f"{m}.factor"], memo.arrays[f"{m}.steps"])
        weight, dispersion = memo.arrays[f"{m}.scale"]
        noise = GradientNoise("", memo.meta["caution"], design.plan.folds, dispersion)
        wald = dot(coefficients, matvec(curvature, coefficients)) / (
            1 + noise.relative_variance(len(plain), weight)
        )
        sure += [m] * bool(wald > terms + 2 * math.sqrt(2 * terms))
    return tuple(sure)
