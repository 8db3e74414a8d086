"""Chooses the functions of the effect basis, once, from the sites' sizes.

Constants that name no source are judgements, with no recorded tuning.
"""

import itertools
import math
from collections.abc import Sequence
from statistics import median_high

import numpy as np

from fedeffect.exact.random import Stream
from fedeffect.messages.cohort.encoding import Category, Encoding
from fedeffect.messages.learner.problem import CODE_UNIT
from fedeffect.messages.score.basis_plan import (
    FULL_SIZE,
    LEAST_SINUSOIDS,
    MOST_LEVELS,
    MOST_PRODUCTS,
    MOST_TERMS,
    TURN_BITS,
    BasisPlan,
    BasisTerm,
    Sinusoid,
)
from fedeffect.messages.score.modifier_features import interacting
from fedeffect.messages.site_sizes import median_patients_site
from fedeffect.study.model import Question

_FEW_ROWS = 1500
"""In a smaller study, doubly robust scores are too noisy to show how the effect varies, so sites also send
each arm's regression. journal/profile-intervals.md has the case of 150 patients."""
_LEAST_FOURIER, _MOST_FOURIER, _ROWS_PER_FOURIER = 96, 512, 200
"""The fewest and most Fourier features, and the rows that a site needs for each, since their privacy noise
grows with their number. journal/fourier-effects.md gives the last two."""


def plan_basis(question: Question, encoding: Encoding, sizes: Sequence[int]) -> BasisPlan:
    """The basis for a study whose sites have these cohort sizes.

    Products and sinusoids are added while the median site could still release its sums, and the network has
    the rows to learn them.
    """
    terms = [BasisTerm("subgroup", index) for index in range(len(question.subgroups))]
    smooth, later, divided = [], [], []
    for index in map(question.covariates.index, question.modifiers):
        column = encoding.columns[index]
        if isinstance(column, Category):
            levels = [*range(1, len(column.levels))][:MOST_LEVELS] + [len(column.labels) - 1] * column.blanks
            terms += [BasisTerm("level", index, level) for level in levels[:1]]
            later += [BasisTerm("level", index, level) for level in levels[1:]]
            divided += [index] * (column.size > 2)
        elif column.typical:
            terms.append(BasisTerm("number", index))
            later += [BasisTerm("blank", index)] * column.blanks
            smooth += [index] * (column.continuous or len(column.knots) > 2)
    terms += sorted(later, key=lambda term: term.level)[: MOST_TERMS - len(terms) - len(divided)]
    terms += [_rest(terms, index) for index in divided]
    values = median_high(sizes or [0]) * max(len(question.modifiers) + len(question.subgroups), 1)
    size = min(FULL_SIZE, math.isqrt(values // 4), math.isqrt(sum(sizes)) // 8)
    flags = [1 + at for at, term in enumerate(terms) if term.kind == "level"]
    room = max(size - 1 - len(terms), 0)
    products = _products(terms, min(room // 2, MOST_PRODUCTS))
    count = min(room - len(products), 8 * len(smooth))
    sinusoids = tuple(_sinusoid(number, smooth, flags, question.seed) for number in range(count))
    by_arm = (
        not question.proxies
        and 0 < len(question.modifiers) == len(question.covariates)
        and 0 < sum(sizes) < _FEW_ROWS
    )
    by_arm = by_arm and len(terms) < FULL_SIZE and not question.follow_up
    fourier = _fourier_features(sizes, interacting(terms, encoding)) if smooth else 0
    return BasisPlan(tuple(terms), tuple(products), sinusoids, by_arm, fourier)


def _rest(terms: Sequence[BasisTerm], index: int) -> BasisTerm:
    named = {term.level for term in terms if term.kind == "level" and term.source == index}
    return BasisTerm("rest", index, min({*range(1, len(named) + 2)} - named))


def _fourier_features(sizes: Sequence[int], terms: Sequence[BasisTerm]) -> int:
    """How many Fourier features the median patient's site can release with little noise, or 0 if too few.

    Every two modifiers need features of their own, or `predict` could not tell how they vary together.
    """
    count = min(median_patients_site(sizes) // _ROWS_PER_FOURIER, _MOST_FOURIER)
    numbers = sum(term.kind == "number" for term in terms)
    flags = [term.source for term in terms if term.kind in ("level", "blank", "rest")]
    needed = len(flags) + sum(first != second for first, second in itertools.combinations(flags, 2))
    needed += sum(
        least * math.comb(numbers, n) * len(flags) ** f for (n, f), least in LEAST_SINUSOIDS.items()
    )
    return count if count >= max(_LEAST_FOURIER, 1.5 * needed) else 0


def _products(terms: Sequence[BasisTerm], most: int) -> list[tuple[int, int]]:
    """The pairs of two modifiers' numbers or levels, in the order in which the modifiers were listed.

    Pairs of levels are many, so they get only the places that the pairs with a number leave.
    """
    sources = {at: term.source for at, term in enumerate(terms, 1) if term.kind in ("number", "level")}
    pairs = sorted(
        ((a, b) for a, b in itertools.combinations(sources, 2) if sources[a] != sources[b]), key=sum
    )
    kept = sorted(pairs, key=lambda pair: all(terms[at - 1].kind == "level" for at in pair))[:most]
    return [pair for pair in pairs if pair in kept]


def _sinusoid(number: int, smooth: Sequence[int], flags: Sequence[int], seed: int) -> Sinusoid:
    """The basis's sinusoid of this number.

    Each modifier first gets a cosine and a sine. Then higher frequencies alternate with joint sinusoids.
    """
    stream, turn = Stream(seed, "effect basis", number), 1 << TURN_BITS
    lap, place = divmod(number, len(smooth))
    if lap in (0, 1, 3, 4, 7):
        chosen, radians = [smooth[place]], np.array([{0: 0.8, 1: 1.2, 3: 1.8, 4: 2.4, 7: 3.0}[lap]])
        phase, flag = {1: turn // 4, 4: turn // 4}.get(lap, 0), 0
    else:
        others = [smooth[at] for at in stream.permutation(len(smooth)) if at != place]
        chosen = [smooth[place], *others[: 1 + (lap == 6)]]
        radians, phase = 0.7 * stream.normal(len(chosen)), int(stream.integers(turn))
        flag = flags[int(stream.integers(len(flags)))] if flags and (lap == 5 or not others) else 0
    frequencies = np.rint(radians / (2 * math.pi) * turn / CODE_UNIT).astype(int).tolist()
    return Sinusoid(tuple(chosen), tuple(frequencies), phase, flag, turn // 4 * bool(flag))
