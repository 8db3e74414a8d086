"""Which shared models surely predict their labels, so that a site's coding may be checked against them."""

import math

from fedeffect.disclosure.pooled_gradient import GradientNoise
from fedeffect.exact.linalg import dot, matvec
from fedeffect.exact.message import Message
from fedeffect.messages.cohort.conventions import OUTCOME, site_mark
from fedeffect.messages.learner import packed_curvature
from fedeffect.messages.learner.design import Design, DesignHeader

_LEAST_SITES = 2  # so that a miscoded site is outvoted, if it is a third (journal/coding.md)


def are_two(memo: Message) -> bool:
    """Whether the `sure_models` rest on two sites, so that only a third can be checked against them."""
    return len(memo.meta["expanded"]) == _LEAST_SITES


def disputing_sites(memo: Message) -> tuple[str, ...]:
    """The marks of the two sites that shaped the outcome's model, if they oppose each other."""
    is_disputed = OUTCOME in memo.meta.get("disputed", ())
    return tuple(sorted(map(site_mark, memo.meta["expanded"]))) if is_disputed else ()


def sure_models(request: Message, memo: Message) -> tuple[int, ...]:
    """The indices of such models, from the round that asks for gradients. Any other round gives none.

    A model's Wald statistic, without the arm's terms, must be two standard deviations above its mean under
    the null. Nor may it rest on two sites that oppose each other.
    """
    if DesignHeader.of(request).task != "gradient" or len(memo.meta["expanded"]) < _LEAST_SITES:
        return ()
    design, sure = Design.of(request), []
    for m in design.plan.problem.guides:
        if f"{m}.scale" not in memo.arrays or m in memo.meta.get("disputed", ()):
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
