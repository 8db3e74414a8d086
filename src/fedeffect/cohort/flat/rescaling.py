"""A site's own scale for a number whose values the network's codes would not tell apart."""

import numpy as np
from msgspec.structs import replace

from fedeffect.cohort.flat.unforeseen import SURE_CELLS
from fedeffect.cohort.profile.sample import PATIENTS, in_order, rough_spread
from fedeffect.dictionary.fillers import codes_among, has_pile_of_zeros
from fedeffect.disclosure.decisions import is_enough
from fedeffect.exact.maths import Floats, total
from fedeffect.messages.cohort.description import NORMAL_SCORES, PROBABILITIES
from fedeffect.messages.cohort.encoding import Number
from fedeffect.messages.learner.problem import CODE_LIMIT, CODE_UNIT
from fedeffect.messages.protocol import Limits
from fedeffect.study.table import Table

_MOST_CLIPPED = 0.02  # of patients, whose different values may share an end code; a judgement
_NARROWEST = 12  # times less spread than the network's, at which the models could hardly see it; likewise


def rescaled(
    column: Number, values: Floats, table: Table, limits: Limits, about: object, is_checked: bool = False
) -> Number | None:
    """The column's encoding at this site, or None if the network's serves. `values` are the cohort's.

    Other units show in the whole table too. What shows only in the cohort comes of how that was chosen.
    A column that `is_checked` is in the network's units, by the dictionary.
    """
    own = column
    move = None if is_checked and column.typical else _move(column, values, limits)
    if move and (
        not column.typical or _move(column, np.asarray(table.read(column.name, 0, PATIENTS)), limits)
    ):
        gain, shift = move
        own = replace(column, knots=tuple((knot - shift) / gain for knot in column.knots))
    least = max(SURE_CELLS * limits.min_cell, _MOST_CLIPPED * len(values))
    if (clipped := _clipped(own, values)) and is_enough(
        clipped, limits, "clipped", about, own.knots, least=least
    ):
        return _by_rank(column, values)
    return None if own is column else own


def _clipped(column: Number, values: Floats) -> int:
    """The patients on an end code, beyond those with its commonest value."""
    codes = column.encode(values)
    ends = (np.unique(values[codes == end], return_counts=True)[1] for end in (-CODE_LIMIT, CODE_LIMIT))
    return sum(int(counts.sum() - counts.max(initial=0)) for counts in ends)


def _by_rank(column: Number, values: Floats) -> Number:
    """Takes the site's own quantiles to their normal scores, or to the mean of several that are equal."""
    ordered = in_order(values)
    quantiles = ordered[(PROBABILITIES * len(ordered)).astype(np.intp)]
    knots = np.unique(quantiles)
    is_at = quantiles == knots[:, None]
    codes = CODE_UNIT * total(is_at * NORMAL_SCORES) / is_at.sum(1)
    return replace(column, knots=tuple(knots.tolist()), codes=tuple(codes.tolist()))


def _move(column: Number, values: Floats, limits: Limits) -> tuple[float, float] | None:
    """The gain and shift that put a column on the network's scale, or None if it needs none.

    Codes for unknown, such as 999 or a pile of zeros, are left out, or they would pass for a wider scale.
    """
    if not _move_of_all(column, values, limits):
        return None
    codes = [*codes_among(values), *[0.0] * has_pile_of_zeros(values)]
    return _move_of_all(column, values[~np.isin(values, codes)], limits)


def _move_of_all(column: Number, values: Floats, limits: Limits) -> tuple[float, float] | None:
    ordered = in_order(values)
    if len(ordered) < 2 * limits.min_cell:
        return None
    centre, spread = float(ordered[len(ordered) // 2]), rough_spread(ordered)
    if (typical := column.typical) is None:
        return 1 / (spread or 1.0), -centre / (spread or 1.0)
    if typical.in_other_units(centre, spread):
        return typical.conversion(centre, spread)
    # A difference, or a number that is mostly 0, has the same median on any scale.
    if abs(centre - typical.centre) > typical.spread:
        return None
    gaps = np.sort(np.abs(ordered[ordered != centre] - centre))
    if not is_enough(len(gaps), limits, "narrow", column.name, least=SURE_CELLS * limits.min_cell):
        return None
    spread = float(gaps[len(gaps) * 19 // 20]) / 2
    return typical.conversion(centre, spread) if typical.spread > _NARROWEST * spread else None
