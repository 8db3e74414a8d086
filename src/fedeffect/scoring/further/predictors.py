"""The columns of further outcomes' regressions, and what those regressions say of some rows."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import partial, reduce

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.model_rows import ModelRows
from fedeffect.exact.features import FULL_SCALE
from fedeffect.exact.fused import fused
from fedeffect.exact.maths import Floats, floats
from fedeffect.exact.message import Message
from fedeffect.learner.site.own_effects import OwnColumns
from fedeffect.learner.site.passes import Sample
from fedeffect.messages.learner.further import (
    FACTOR_RANGE,
    SIGN,
    Column,
    Factors,
    FurtherModels,
    Label,
    Regression,
)
from fedeffect.messages.learner.linear import Features
from fedeffect.messages.learner.models import SharedModels
from fedeffect.support import checkpoints
from fedeffect.support.caching import cached_property

MOST_PREDICTOR = 12.0
_Key = tuple[int, Label, int | None]


class Design:
    """Some rows' columns. Each is made once, however many regressions read it."""

    def __init__(self, factors: Factors, sample: Sample, columns: Iterable[Column]) -> None:
        self._of, self.sample = factors, sample
        self._places = {column: at for at, column in enumerate(dict.fromkeys([(), *columns]))}

    def columns(self, columns: Sequence[Column]) -> OwnColumns:
        """As the rows have them, each in its own arm."""
        return self._chosen(self._in_own_arm, columns)

    def squares(self, columns: Sequence[Column]) -> OwnColumns:
        """Rounded up."""
        return self._chosen(self._squares, columns)

    def by_arm(self, regression: Regression) -> Floats:
        """(arms, rows): the predictor, had each row been in either arm."""
        coefficients = floats(regression.coefficients)
        if_control = np.where(_is_signed(regression.columns), -coefficients, coefficients)
        predictors = self._chosen(self._if_treated, regression.columns).predict(
            floats([if_control, coefficients])
        )
        return predictors.clip(-MOST_PREDICTOR, MOST_PREDICTOR, out=predictors)

    def _chosen(self, every: OwnColumns, columns: Sequence[Column]) -> OwnColumns:
        places = np.array([self._places[column] for column in columns], np.intp)
        return OwnColumns(every.features, every.scales[places], places)

    @cached_property
    def _in_own_arm(self) -> OwnColumns:
        found = self._made()
        found.features[_is_signed(self._places)] *= self.sample.signs.astype(np.int8)
        return found

    @cached_property
    def _squares(self) -> OwnColumns:
        squares = _squared(self._in_own_arm.features.ravel()).reshape(len(self._places), -1)
        return OwnColumns(squares, np.square(self._in_own_arm.scales))

    @cached_property
    def _if_treated(self) -> OwnColumns:
        return self._made()

    def _made(self) -> OwnColumns:
        """As if every row were treated."""
        factors = self._factors()
        places = [[at for at in column if at != SIGN] or [SIGN] for column in self._places]
        firsts = [its[0] for its in places]
        checkpoints.claim(len(firsts) * self.sample.rows)
        features, scales = factors.features[firsts], factors.scales[firsts]
        for at, its in enumerate(places):
            if len(its) > 1:
                unit = math.prod((factors.scales[its] / FULL_SCALE).tolist())
                product = reduce(
                    partial(np.multiply, dtype=np.int32), (factors.features[each] for each in its)
                )
                features[at], scales[at] = _in_a_byte(product, unit), FACTOR_RANGE
        return OwnColumns(features, scales)

    def _factors(self) -> OwnColumns:
        """With 1 for the arm, in every row."""
        factors, sample = self._of, self.sample
        ones = np.full((1, sample.rows), FULL_SCALE, np.int8)
        scores = _in_a_byte(sample.predict(factors.models.basis, factors.scores))
        features = np.vstack([ones, scores, sample.features(factors.basis)])
        return OwnColumns(features, np.append([1.0, FACTOR_RANGE, FACTOR_RANGE], factors.basis.scales))


@fused
def _squared(features: Features) -> Features:
    return np.ceil(np.square(floats(features)) / FULL_SCALE).astype(np.int8)


def _is_signed(columns: Iterable[Column]) -> list[bool]:
    return [SIGN in column for column in columns]


def _in_a_byte(values: Floats | NDArray[np.int32], unit: float = 1.0) -> Features:
    steps = np.multiply(values, unit * FULL_SCALE / FACTOR_RANGE, dtype=np.float32)
    return np.rint(steps.clip(-FULL_SCALE, FULL_SCALE, out=steps), out=steps).astype(np.int8)


@dataclass(frozen=True)
class SharedPredictors:
    """A request's regressions, by the outcome's place, the label and any arm."""

    factors: Factors | None
    regressions: dict[_Key, Regression]

    @classmethod
    def of(cls, request: Message) -> "SharedPredictors":
        fitted = FurtherModels.of(request).regressions
        regressions: dict[_Key, Regression] = {(each.place, each.label, each.arm): each for each in fitted}
        return cls(Factors(SharedModels.of(request)) if regressions else None, regressions)

    def on(self, rows: ModelRows) -> "Predictors":
        columns = (column for each in self.regressions.values() for column in each.columns)
        design = Design(self.factors, Sample.of_block(rows), columns) if self.factors else None
        return Predictors(self.regressions, design, len(rows.treated))


NO_PREDICTORS = SharedPredictors(None, {})


@dataclass(frozen=True)
class Predictors:
    """The same, for some rows."""

    regressions: dict[_Key, Regression]
    design: Design | None
    rows: int

    def by_arm(self, label: Label, *places: int) -> Floats:
        """(arms, rows), from the first of these outcomes that has such a regression. With none, it is 0."""
        for place in places:
            if self.design and (regression := self.regressions.get((place, label, None))):
                return self.design.by_arm(regression)
            if self.design and (place, label, 0) in self.regressions:
                pair = (self.design.by_arm(self.regressions[place, label, arm]) for arm in (0, 1))
                return floats([each[arm] for arm, each in enumerate(pair)])
        return np.zeros((2, self.rows))
