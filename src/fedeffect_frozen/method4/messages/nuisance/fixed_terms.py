"""The terms that need no learning, the order of a map's terms, and the prior on their coefficients.

Constants that name no source are judgements, with no recorded tuning.
"""

from collections.abc import Sequence

import numpy as np

from ...messages.nuisance.linear import Index
from ...messages.nuisance.problem import Model
from ...messages.nuisance.terms import (
    MOST_ATOMS,
    DesignColumns,
    Term,
    column,
    product,
    rung,
)

_MOST_ARM_SLOPES = 96  # linear terms that also interact with the arm, which bounds the cost of a wide study
_AHEAD = 16  # learned terms that are placed before any interaction with the arm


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
