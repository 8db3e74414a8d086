"""The terms that need no learning, and the prior on coefficients in a site's own search.

Constants that name no source are judgements, with no recorded tuning.
"""

from collections.abc import Sequence
from functools import lru_cache

import numpy as np

from fedeffect.exact.features import Shape
from fedeffect.messages.learner.linear import Index
from fedeffect.messages.learner.problem import CODE_UNIT, Model
from fedeffect.messages.learner.quadratic import FREE, MAIN, Prior
from fedeffect.messages.learner.terms import (
    DesignColumns,
    Term,
    column,
    gain,
    rung,
    wide_atoms,
)

_LINEAR, _CURVED, _LEARNED, _ARM_LINEAR, _ARM_OTHER, _SPARSE = range(MAIN + 1, MAIN + 7)
_MANY_FLAGS = 100  # so many indicators share one variance
_SPREAD = {
    FREE: 3.0,
    MAIN: 0.2,
    _LINEAR: 0.2,
    _SPARSE: 0.2,
    _CURVED: 0.05,
    _LEARNED: 0.5,
    _ARM_LINEAR: 0.06,
    _ARM_OTHER: 0.02,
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


def used_by(model: Model, columns: DesignColumns, terms: Sequence[Term]) -> Index:
    return np.flatnonzero([model.by_arm or columns.arm not in term for term in terms])


def prior_of(columns: DesignColumns, terms: Sequence[Term]) -> Prior:
    group = np.array([_group(columns, term) for term in terms], np.intp)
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
        return _SPARSE if columns.treatment - columns.numbers >= _MANY_FLAGS else MAIN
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
