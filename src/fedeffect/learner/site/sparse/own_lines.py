"""A site's own intercept, and its own slopes on the dense covariates and the breadth, in the sparse model.

They are fitted afresh under each shared predictor, so its gradient has no part that they could explain.
Without them, hundreds of codes stand in for age, and a few steps cannot undo that.
"""

from dataclasses import dataclass, replace

import numpy as np

from fedeffect.exact import linalg
from fedeffect.exact.features import take
from fedeffect.exact.maths import Floats, expit, total
from fedeffect.learner.site.own_effects import OwnColumns, Regression, newton
from fedeffect.learner.site.passes import Sample
from fedeffect.learner.site.sparse.targets import Target
from fedeffect.messages.learner.fixed_terms import linear_terms
from fedeffect.messages.learner.models import Basis
from fedeffect.messages.learner.quadratic import factorise
from fedeffect.messages.learner.regressions import Problem
from fedeffect.messages.learner.sparse.request import MOST_SCORE
from fedeffect.messages.learner.terms import DesignColumns

_INTERCEPT_PRECISION = 0.01
_SLOPE_PRECISION = 4.0


def own_columns(sample: Sample, problem: Problem, breadth: Floats) -> OwnColumns:
    design = DesignColumns(problem.covariates)
    basis = Basis.of(design, [(), *linear_terms(design)])
    return OwnColumns.of(sample, basis, breadth - total(breadth) / len(breadth))


@dataclass(frozen=True)
class OwnLines:
    """Over the rows of one target."""

    regression: Regression
    columns: OwnColumns
    offset: Floats

    @classmethod
    def of(cls, columns: OwnColumns, target: Target, weights: Floats) -> "OwnLines":
        rows = target.rows
        precisions = np.append(_INTERCEPT_PRECISION, np.full(len(columns.scales) - 1, _SLOPE_PRECISION))
        regression = Regression(target.labels, target.worth * weights[rows], "logistic", precisions)
        if len(rows) < len(weights):
            columns = replace(columns, features=take(columns.features.view(np.uint8), rows).view(np.int8))
        return cls(regression, columns, target.offset)

    def chances(self, predictor: Floats) -> Floats:
        """One more step is taken, since the change between two fits may be small."""
        offset = self.offset + predictor - total(predictor) / len(predictor)
        fit = newton(self.regression, self.columns, offset)
        gradient = self.columns.sums(fit.residuals[None])[0] - fit.precisions * fit.effects
        effects = fit.effects + linalg.solve_factored(fit.factor, gradient)
        return expit(offset + self.columns.predict(effects[None])[0])

    def information(self, score: Floats, chances: Floats) -> Floats:
        """On the intercept, and on a slope of the part of the score that the lines do not explain."""
        weights = self.regression.worth * chances * (1 - chances)
        factor = factorise(self.columns.gram(weights), self.regression.precisions)
        slopes = linalg.solve_factored(factor, self.columns.sums((weights * score)[None])[0])
        rest = (score - self.columns.predict(slopes[None])[0]).clip(-MOST_SCORE, MOST_SCORE)
        return total(np.array([weights, weights * rest * rest]))
