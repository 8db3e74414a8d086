"""The terms that need no learning, the order of a map's terms, and the prior on their coefficients.

Constants that name no source are judgements, with no recorded tuning.
"""

from collections.abc import Container, Sequence
from functools import lru_cache

import numpy as np

from fedeffect.exact.features import Shape
from fedeffect.messages.learner.linear import Index
from fedeffect.messages.learner.problem import CODE_UNIT, Model
from fedeffect.messages.learner.quadratic import FREE, MAIN, Prior
from fedeffect.messages.learner.sparsity import MANY_FLAGS
from fedeffect.messages.learner.terms import (
    MOST_ATOMS,
    DesignColumns,
    Term,
    column,
    gain,
    product,
    rung,
    wide_atoms,
)

_MOST_ARM_SLOPES = 96  # linear terms that also interact with the arm, which bounds the cost of a wide study
_AHEAD = 16  # learned terms that are placed before any interaction with the arm
_LINEAR, _CURVED, _LEARNED, _WEAK, _ARM_LINEAR, _ARM_OTHER, SPARSE, _COUNT, _FREED, _GROUPS = range(
    MAIN + 1, MAIN + 11
)
_SPREAD = {
    FREE: 3.0,
    MAIN: 0.2,
    _LINEAR: 0.2,
    SPARSE: 0.2,
    _CURVED: 0.05,
    _LEARNED: 0.5,
    _WEAK: 0.07,
    _ARM_LINEAR: 0.06,
    _ARM_OTHER: 0.02,
    _COUNT: 2.0,
    _FREED: 1.5,
}
"""The prior standard deviation of a coefficient in each group. These are only starting values: empirical
Bayes tunes all but FREE's in each fit."""


def linear_terms(columns: DesignColumns) -> list[Term]:
    return [(columns.linear(index),) for index in range(columns.treatment)]


def ladder_terms(columns: DesignColumns, count: int) -> list[Term]:
    """A cosine basis for each number, lowest frequencies first.

    It starts at two half periods over the number's range, since one is almost a line.
    """
    curved = columns.curved
    return [(rung(column(curved[at % len(curved)]), at // len(curved) + 2),) for at in range(count)]


def arrange(
    columns: DesignColumns, ladders: Sequence[Term], learned: Sequence[Term], by_arm: int
) -> list[Term]:
    """A whole map, with the terms that matter most first, so that any leading part of it is a sound map.

    A model by arm has a common part, and a part that is multiplied by -1 or +1 for the arm. So the arms share
    strength wherever the effect varies little. That second part has the linear terms, and `by_arm` others.
    """
    linear = linear_terms(columns)
    simple = [term for term in learned if len(term) < MOST_ATOMS]
    others = [*ladders[: min(2 * columns.numbers, by_arm // 2)], *simple][:by_arm]
    slopes, others = (
        [product(*t, columns.arm) for t in part] for part in (linear[:_MOST_ARM_SLOPES], others)
    )
    numbers = columns.numbers
    return [
        (),
        (columns.arm,),
        *linear,
        *ladders,
        *learned[:_AHEAD],
        *slopes[:numbers],
        *learned[_AHEAD:],
        *slopes[numbers:],
        *others,
    ]


def used_by(model: Model, columns: DesignColumns, terms: Sequence[Term]) -> Index:
    return np.flatnonzero([model.by_arm or columns.arm not in term for term in terms])


def prior_of(
    columns: DesignColumns, terms: Sequence[Term], weak: Container[Term] = (), counts: Container[Term] = ()
) -> Prior:
    groups = (
        _COUNT if term in counts else _WEAK if term in weak else _group(columns, term) for term in terms
    )
    group = np.fromiter(groups, np.intp)
    spread = np.array([_SPREAD[at] * _scale(term) for at, term in zip(group.tolist(), terms, strict=True)])
    return Prior(group, spread * spread)


@lru_cache(maxsize=4096)
def _group(columns: DesignColumns, term: Term) -> int:
    atoms = [atom for atom in term if atom != columns.arm]
    if not atoms:
        return FREE
    single = len(atoms) == 1 and len(atoms[0].source) == 1
    linear = single and atoms[0] == columns.linear(atoms[0].source[0][0])
    if len(atoms) < len(term):
        return _ARM_LINEAR if linear else _ARM_OTHER
    if linear and atoms[0].source[0][0] in columns.tails:
        return FREE  # whose spread, on so long a scale, is about _LINEAR's for a standard deviation
    if linear and columns.is_indicator(atoms[0].source):
        return SPARSE if columns.treatment - columns.numbers >= MANY_FLAGS else MAIN
    return _LINEAR if linear else _CURVED if single and atoms[0].shape == Shape.SINUSOID else _LEARNED


@lru_cache(maxsize=8192)
def _scale(term: Term) -> float:
    """A factor on a term's prior standard deviation.

    It puts lines and hinges on the scale of one standard deviation, and shrinks high frequencies more.
    """
    scale = (1 << 2 * wide_atoms(term)) / gain(term)
    for atom in term:
        if atom.shape == Shape.SINUSOID:
            scale *= min(abs(atom.width) / (4 * CODE_UNIT), 2.0)
    return scale
