"""Where the outcome or the treatment jumps, from residual sums at every code of a covariate.

A profile is those sums for one covariate, times the rest of a term. They move a rule's cuts to the exact
code, and find the jumps that smooth terms have been papering over.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from fedeffect.estimation.nuisance.search.state import State
from fedeffect.estimation.nuisance.terms import Atom, Term, column, opposite, product
from fedeffect.exact import features as exact
from fedeffect.exact.features import BINS, FULL_SCALE, Shape
from fedeffect.exact.maths import Floats, total

Profile = tuple[Term, int]

_FURTHEST = 256  # codes, which is half a standard deviation
_LEAST_GAIN = 2.5  # in log likelihood; noise alone offers about 1
_WINDOWS = (16, 48, 144)
_LEAST_STATISTIC = 14.0
_MOST_PROFILES = 160
_UNIT = 1024


def sharpen(state: State, numbers: Sequence[int]) -> tuple[State, list[Term]]:
    """The state with each term's most misplaced cut moved, and candidate terms for new jumps.

    Jumps are sought in each of the columns `numbers` alone, and wherever a term has a numeric atom.
    """
    wanted: list[Profile] = [((), index) for index in numbers]
    wanted += [
        (term[:at] + term[at + 1 :], atom.source[0][0])
        for term in state.learned
        for at, atom in enumerate(term)
        if len(atom.source) == 1 and not state.columns.is_indicator(atom.source)
    ]
    profiles = _running_sums(state, list(dict.fromkeys(wanted))[:_MOST_PROFILES]) if wanted else {}
    learned, jumps = list(state.learned), []
    for at, term in enumerate(state.learned):
        moved = _moved(term, state.coefficients[:, len(state.given) + at], profiles)
        learned[at] = term if moved in learned else moved
    for (rest, index), sums in profiles.items():
        steps = [Atom(column(index), Shape.RAMP, cut, 1) for cut in _jumps(*sums)]
        jumps += [product(*rest, side) for step in steps for side in (step, opposite(step))[: 1 + bool(rest)]]
    return state if learned == state.learned else replace(state, learned=learned), jumps


def _running_sums(state: State, profiles: Sequence[Profile]) -> dict[Profile, Floats]:
    """For each, (2, models, BINS): the residual and weight sums over all codes up to each one."""
    fmap = state.columns.compile([rest for rest, _ in profiles])
    covariate = state.columns.covariate[[index for _, index in profiles]]
    sums = np.zeros((len(profiles), BINS, 2, len(state.models)), np.int64)
    scale = _UNIT * state.dispersion[:, None]
    blocks = state.each(lambda codes, e: (codes, fmap.features(codes), np.rint(e * scale).astype(np.int16)))
    for codes, block, (residuals, weights) in blocks:
        exact.histogram(codes, covariate, block, residuals, weights, sums)
    unit = scale * np.array([FULL_SCALE, FULL_SCALE**2])[:, None, None]
    return dict(zip(profiles, sums.cumsum(axis=1).transpose(0, 2, 3, 1) / unit, strict=True))


def _moved(term: Term, coefficients: Floats, profiles: dict[Profile, Floats]) -> Term:
    """Switching a jump j on for some rows adds j R - j^2 W / 2 to the log likelihood."""
    best, most = term, _LEAST_GAIN
    for at, atom in enumerate(term):
        rest, below = term[:at] + term[at + 1 :], min(atom.start, atom.start + atom.width) + BINS // 2
        sums = profiles.get((rest, atom.source[0][0]))
        if abs(atom.width) != 1 or len(atom.source) > 1 or sums is None or not 0 <= below < BINS:
            continue
        first = max(below - _FURTHEST, 0)
        residual, weight = sums[:, :, below, None] - sums[:, :, first : below + _FURTHEST]
        jump = coefficients[:, None] * atom.width
        gain = total(jump * residual - jump * jump * np.abs(weight) / 2, axis=0)
        if gain.max() > most:
            moved = atom._replace(start=atom.start + first + int(gain.argmax()) - below)
            best, most = product(*rest, moved), float(gain.max())
    return best


def _jumps(residual: Floats, weight: Floats) -> list[int]:
    """At each scale, the code after which the mean residual changes most, if that is more than chance."""
    cuts = set()
    for window in _WINDOWS:
        totals, weights = (sums[:, window:] - sums[:, :-window] for sums in (residual, weight))
        means, variances = totals / (weights + 1), 1 / (weights + 1)
        change = means[:, window:] - means[:, :-window]
        statistic = total(change * change / (variances[:, window:] + variances[:, :-window]), axis=0)
        if statistic.max() > _LEAST_STATISTIC:
            cuts.add(int(statistic.argmax()) + window - BINS // 2)
    return sorted(cuts)
