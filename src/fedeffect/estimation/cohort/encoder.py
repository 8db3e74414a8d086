"""Applies the network's encoding to one site's table."""

from dataclasses import dataclass

import numpy as np

from fedeffect.estimation.cohort.encoding import Category, Codes, Encoding, Number, Typical
from fedeffect.estimation.cohort.sample import Sample, in_order, rough_spread
from fedeffect.estimation.extremes import Fence
from fedeffect.estimation.protocol import Limits, NotEstimable
from fedeffect.exact.maths import Floats
from fedeffect.study.table import Labels, Values, is_blank

_ODD_SHARE = 0.05
_UNSEEN = "no site that answered in time had any. Submit the study again"


@dataclass(frozen=True)
class Encoder:
    """A column in other units would land on a few end codes, and so could not be adjusted for.

    It is moved onto the network's scale by its own median and spread instead, and the site is flagged.
    """

    encoding: Encoding
    moves: dict[int, tuple[float, float]]  # column to (gain, shift)
    odd: tuple[int, ...]  # columns absent, or coded unlike the network's; one past the last is the outcome
    fence: Fence  # of a continuous outcome

    @classmethod
    def of(cls, encoding: Encoding, sample: Sample, fence: Fence, limits: Limits) -> "Encoder":
        moves, odd = {}, []
        for index, column in enumerate(encoding.described):
            values = sample.read(column.name)
            # Often a misnamed column, and so a confounder that goes unadjusted.
            odd += [index] * bool(is_blank(values).all())
            if isinstance(column, Category):
                odd += [index] * _has_odd_levels(column, values, limits)
            elif isinstance(values, Labels):
                others = "numbers at other sites. Recode it" if column.typical else _UNSEEN
                raise NotEstimable(f"Column {column.name!r} holds text here, but {others}.")
            elif (column.continuous or not column.typical) and (
                move := _move(column.typical, values, limits)
            ):
                moves[index] = move
                odd += [index] * (column.typical is not None)
        if encoding.outcome.typical and _move(encoding.outcome.typical, sample.outcome, limits):
            odd.append(len(encoding.described))
        return cls(encoding, moves, tuple(odd), fence)

    def encode(self, index: int, values: Values) -> Codes:
        column = self.encoding.described[index]
        if isinstance(column, Category):
            return column.encode(values)
        assert isinstance(column, Number) and not isinstance(values, Labels)
        if index in self.moves:
            gain, shift = self.moves[index]
            values = values * gain + shift
        return column.encode(values)


def _move(typical: Typical | None, values: Floats, limits: Limits) -> tuple[float, float] | None:
    ordered = in_order(values)
    if len(ordered) < 2 * limits.min_cell:
        return None
    centre, spread = float(ordered[len(ordered) // 2]), rough_spread(ordered)
    if typical is None:
        return 1 / (spread or 1.0), -centre / (spread or 1.0)
    if not typical.in_other_units(centre, spread):
        return None
    gain = typical.spread / spread
    return gain, typical.centre - centre * gain


def _has_odd_levels(column: Category, values: Values, limits: Limits) -> bool:
    positions = column.positions(values)
    strange = (positions >= column.expected) & (positions <= len(column.levels))
    return column.expected > 0 and int(np.count_nonzero(strange)) >= max(
        limits.min_cell, _ODD_SHARE * len(positions)
    )
