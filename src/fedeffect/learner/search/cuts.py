"""Where the outcome or the treatment jumps, from residual sums at every code of a covariate or a direction.

A profile is those sums for one source, times the rest of a term. They move a rule's cuts to the exact code,
and find the jumps that smooth terms have partly absorbed.
"""

import threading
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import replace
from functools import reduce
from operator import iadd

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import features as exact
from fedeffect.exact.features import BINS, FULL_SCALE, Shape
from fedeffect.exact.maths import Floats, total
from fedeffect.learner.search.state import State
from fedeffect.messages.learner.terms import Atom, Source, Term, opposite, product

Profile = tuple[Term, Source]

# These are judgements. They trade the jumps that are found against time and false finds.
_FURTHEST = 256  # codes that a cut may move, which is half a standard deviation
_LEAST_GAIN = 2.5  # in log likelihood, for a cut to move; noise alone offers about 1
_WINDOWS = (16, 48, 144)  # codes on each side of a jump, over which mean residuals are compared
_LEAST_STATISTIC = 14.0  # a jump's chi-square
_MOST_PROFILES, _MOST_JUMPS = 120, 6  # profiles at a stage, and jumps for each profile and window
_UNIT = 1024
_GRAIN = 16  # codes to a step of a direction's profile
_EDGES = (32, 96)  # a direction is never exact, so its jumps are sigmoids, of these widths


def sharpen(
    state: State, centres: Mapping[Source, int], more: Sequence[Profile] = ()
) -> tuple[State, list[Term]]:
    """The state with each term's most misplaced cut moved, and candidate terms for new jumps.

    Jumps are sought in each source of `centres` alone, and wherever a term has an atom of one.
    """
    wanted: list[Profile] = [*more, *(((), source) for source in centres)]
    wanted += [
        (term[:at] + term[at + 1 :], atom.source)
        for term in state.learned
        for at, atom in enumerate(term)
        if atom.source in centres
    ]
    profiles = _running_sums(state, list(dict.fromkeys(wanted))[:_MOST_PROFILES], centres) if wanted else {}
    learned, jumps = list(state.learned), []
    for at, term in enumerate(state.learned):
        moved = _moved(term, state.coefficients[:, len(state.given) + at], profiles)
        learned[at] = term if moved in learned else moved
    for (rest, source), sums in profiles.items():
        forms = [(Shape.RAMP, 1)] if len(source) == 1 else [(Shape.SIGMOID, width) for width in _EDGES]
        steps = [Atom(source, shape, cut + centres[source], w) for cut in _jumps(*sums) for shape, w in forms]
        jumps += [product(*rest, side) for step in steps for side in (step, opposite(step))[: 1 + bool(rest)]]
    return state if learned == state.learned else replace(state, learned=learned), jumps


def _running_sums(
    state: State, profiles: Sequence[Profile], centres: Mapping[Source, int]
) -> dict[Profile, Floats]:
    """For each, (2, models, BINS): the residual and weight sums over all codes up to each one."""
    directions = list(dict.fromkeys(source for _, source in profiles if len(source) > 1))
    lines = [(Atom(source, Shape.LINE, centres[source], _GRAIN * FULL_SCALE),) for source in directions]
    fmap = state.columns.compile([*lines, *(rest for rest, _ in profiles)])
    numbers = list(dict.fromkeys(source for _, source in profiles if len(source) == 1))
    covariates = state.columns.covariate[[source[0][0] for source in numbers]]
    places = np.array([[*directions, *numbers].index(source) for _, source in profiles], np.int32)
    scale = _UNIT * state.dispersion[:, None]

    tallies: dict[int, NDArray[np.int64]] = defaultdict(
        lambda: np.zeros((len(profiles), BINS, 2, len(state.models)), np.int64)
    )

    def work(codes: NDArray[np.int16], errors: NDArray[np.float32]) -> None:
        along, rests = np.split(fmap.features(codes), [len(lines)])
        codes = np.vstack([along * np.int16(_GRAIN) + np.int16(_GRAIN // 2), codes[covariates]])
        residuals, weights = np.rint(errors * scale.astype(np.float32)).astype(np.int16)
        exact.histogram(codes, places, rests, residuals, weights, tallies[threading.get_ident()])

    list(state.each(work))
    sums, unit = reduce(iadd, tallies.values()), scale * np.array([FULL_SCALE, FULL_SCALE**2])[:, None, None]
    by_code = (np.divide(each.transpose(1, 2, 0), unit, order="C") for each in sums)
    return {
        profile: np.add.accumulate(each, axis=2, out=each)
        for profile, each in zip(profiles, by_code, strict=True)
    }


def _moved(term: Term, coefficients: Floats, profiles: dict[Profile, Floats]) -> Term:
    """The term with its best move of one cut, if any gains enough.

    Switching a jump j on for rows with residual sum R and weight W adds j R - j^2 W / 2 to the log
    likelihood.
    """
    best, most = term, _LEAST_GAIN
    for at, atom in enumerate(term):
        rest, below = term[:at] + term[at + 1 :], min(atom.start, atom.start + atom.width) + BINS // 2
        sums = profiles.get((rest, atom.source))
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
    """At each scale, the codes after which the mean residual changes most, if that is more than chance."""
    cuts = set()
    for window in _WINDOWS:
        variances = 1 / (weight[:, window:] - weight[:, :-window] + 1)
        means = (residual[:, window:] - residual[:, :-window]) * variances
        change = means[:, window:] - means[:, :-window]
        statistic = reduce(iadd, change * change / (variances[:, window:] + variances[:, :-window]))
        for _ in range(_MOST_JUMPS):
            if statistic[at := int(statistic.argmax())] <= _LEAST_STATISTIC:
                break
            cuts.add(at + window - BINS // 2)
            statistic[max(at - window, 0) : at + window] = 0
    return sorted(cuts)
