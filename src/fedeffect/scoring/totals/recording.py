"""Weights that let the rows in which a further outcome is recorded stand for those in which it is blank.

Each site fits its own logistic model of being recorded, for each such outcome and arm, on the covariates.
"""

from collections.abc import Iterable
from dataclasses import dataclass, replace

import numpy as np

from fedeffect.cohort.blocks import Span
from fedeffect.cohort.model_rows import ModelRows
from fedeffect.cohort.rows import Block, Cohort
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.maths import Floats, expit, floats
from fedeffect.learner.site.own_effects import OwnColumns, Regression, newton
from fedeffect.learner.site.passes import Sample
from fedeffect.messages.learner.fixed_terms import linear_terms
from fedeffect.messages.learner.models import Basis
from fedeffect.messages.learner.regressions import Problem
from fedeffect.messages.learner.terms import DesignColumns

_FIT_ROWS = 1 << 16
_FEW_BLANK = 0.005  # of the rows: too few to bias an estimate
_INTERCEPT_PRECISION = 0.1
_SLOPE_PRECISION = 0.25
_LEAST_CHANCE = 0.05


@dataclass(frozen=True)
class WithRecording:
    """A cohort whose further outcomes have those weights."""

    cohort: Cohort
    basis: Basis
    effects: dict[int, Floats]
    """(arms, columns), by the outcome's place."""

    @classmethod
    def fit(cls, cohort: Cohort, problem: Problem) -> "WithRecording":
        design = DesignColumns(problem.covariates)
        basis = Basis.of(design, [(), *linear_terms(design)])
        stop = min(cohort.rows, _FIT_ROWS)
        block = cohort.block(0, stop)
        places = [at for at, each in enumerate(block.others) if _FEW_BLANK * stop < len(each.missing) < stop]
        if not places:
            return cls(cohort, basis, {})
        sample = Sample.of_block(cohort.read(0, stop))
        columns = _columns(sample, basis)
        precisions = np.append(_INTERCEPT_PRECISION, np.full(len(basis), _SLOPE_PRECISION))
        effects = {}
        for place in places:
            recorded = np.ones(stop)
            recorded[block.others[place].missing] = 0.0
            by_arm = [
                Regression(recorded, floats(block.treated == arm), "logistic", precisions) for arm in (0, 1)
            ]
            fits = [newton(sample, each, columns, np.zeros(stop)) for each in by_arm]
            effects[place] = floats([fit.effects for fit in fits])
        return cls(cohort, basis, effects)

    @property
    def rows(self) -> int:
        return self.cohort.rows

    @property
    def workspace(self) -> Workspace:
        return self.cohort.workspace

    def runs(self) -> list[list[Span]]:
        return self.cohort.runs()

    def read(self, start: int, stop: int) -> ModelRows:
        return self.cohort.read(start, stop)

    def block(self, start: int, stop: int, only: Iterable[int] | None = None) -> Block:
        block = self.cohort.block(start, stop, only)
        if not self.effects:
            return block
        columns = _columns(Sample.of_block(self.read(start, stop)), self.basis)
        others = list(block.others)
        for place, effects in self.effects.items():
            control, treated = expit(columns.predict(effects))
            chances = np.maximum(np.where(block.treated, treated, control), _LEAST_CHANCE)
            others[place] = replace(others[place], weights=1 / chances)
        return replace(block, others=tuple(others))


def _columns(sample: Sample, basis: Basis) -> OwnColumns:
    return OwnColumns.of(sample.features(basis), basis, np.zeros(sample.rows))
