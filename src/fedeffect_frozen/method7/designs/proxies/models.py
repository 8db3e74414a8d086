"""The proxies as numbers that the shared models can predict from the covariates.

Constants that name no source are judgements, with no recorded tuning.
"""

from dataclasses import dataclass

import numpy as np

from ...designs import models
from ...exact.maths import Floats
from ...messages.cohort.encoding import Category, Codes, Encoding, Number
from ...messages.learner.problem import BLANK, CODE_LIMIT, CODE_UNIT, Model
from ...study.model import Question
from ...support.caching import cached_property

_MOST_A_SIDE = 24  # measures, which bounds how many levels of a categorical proxy are used
_REACH = 8.0
"""A standardised proxy is clipped at this many standard deviations."""
_SKEWED = 3.0
"""A proxy is very skewed if one tail is this many times as long as the other."""


@dataclass(frozen=True)
class Measure:
    """A numeric proxy, or the flag for one `level` of another. `index` counts the encoding's proxies."""

    index: int
    column: Number | Category
    level: int | None
    outcome_side: bool

    @property
    def model(self) -> str:
        return f"proxy {self.index}" + ("" if self.level is None else f" level {self.level}")

    @cached_property
    def _values(self) -> Floats:
        """The proxy's value for each code: standardised, or its normal score if it is very skewed.

        A very skewed proxy's noise is probably multiplicative.
        """
        column = self.column
        assert isinstance(column, Number)
        codes = np.arange(-CODE_LIMIT, CODE_LIMIT + 1)
        shorter, longer = sorted(abs(bound - column.mean) for bound in column.bounds)
        if longer > _SKEWED * shorter:
            return codes / CODE_UNIT
        return np.clip((column.decode(codes) - column.mean) / column.scale, -_REACH, _REACH)

    def label(self, codes: Codes) -> Floats:
        """The label that this measure's model predicts, or NaN for a blank."""
        if isinstance(self.column, Number):
            return np.where(codes == BLANK, np.nan, self._values.take(codes + CODE_LIMIT, mode="clip"))
        return np.where(
            self.column.blanks & (codes == len(self.column.labels) - 1), np.nan, codes == self.level
        )


def _recorded_model(index: int) -> str:
    return f"proxy {index} recorded"


class Models(models.Models):
    """A study's measures, treatment side first."""

    def __init__(self, question: Question, encoding: Encoding) -> None:
        assert question.proxies
        first = len(question.proxies.treatment)
        self.all: list[Measure] = []
        for index, column in enumerate(encoding.for_design):
            room = _MOST_A_SIDE // (first if index < first else len(encoding.for_design) - first)
            levels = [None] if isinstance(column, Number) else range(1, max(len(column.levels), 2))[:room]
            self.all += [Measure(index, column, level, index >= first) for level in levels]
        self._blanks = [index for index, column in enumerate(encoding.for_design) if column.blanks]
        # Each measure's mean in each arm; then, for each proxy with blanks, its chance of a value.
        means = [Model(m.model, "identity" if m.level is None else "logistic", by_arm=True) for m in self.all]
        self.models = means + [Model(_recorded_model(at), "logistic", by_arm=True) for at in self._blanks]

    def labels(self, codes: Codes) -> Floats:
        values = [measure.label(codes[measure.index]) for measure in self.all]
        by_proxy = {measure.index: row for measure, row in zip(self.all, values, strict=True)}
        recorded = [~np.isnan(by_proxy[index]) for index in self._blanks]
        return np.array(values + recorded, float).reshape(len(values) + len(recorded), codes.shape[1])
