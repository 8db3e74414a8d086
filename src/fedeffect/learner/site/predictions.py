"""The models with a site's own effects, and what they say of some rows in each arm."""

from dataclasses import dataclass

import numpy as np

from fedeffect.exact.maths import Floats, expit, logit
from fedeffect.exact.rows import Shorts
from fedeffect.learner.site.own_effects import OwnColumns, OwnDesign, as_column, mean_of
from fedeffect.learner.site.passes import Sample
from fedeffect.messages.learner import fourier
from fedeffect.messages.learner.models import SharedModels
from fedeffect.messages.learner.regressions import GUIDES, OUTCOME, TREATMENT, is_kept, tilt
from fedeffect.support.caching import cached_property

_MOST_OVERFIT = 1.0
"""In a patient's log odds. More comes from a strong code, whose lack of overlap is real."""
_TINY = 1e-9


@dataclass(frozen=True)
class Predictions:
    design: OwnDesign
    codes: Shorts
    shared: Floats  # (arms, models, rows): the shared predictors
    means: Floats  # (arms, models, rows)

    @classmethod
    def of(cls, sample: Sample, design: OwnDesign, coefficients: Floats, effects: Floats) -> "Predictions":
        models = design.models
        shared = sample.predict_by_arm(models.basis, coefficients)
        means = sample.predict_by_arm(design.basis, effects[: len(coefficients), :-1])
        for m in range(len(coefficients)):
            predictors = shared[:, m] + means[:, m]
            predictors += effects[m, -1] * as_column(shared[:, m] - models.centres[m])
            means[:, m] = mean_of(predictors, models.links[m])
        return cls(design, sample.codes, shared, means)

    @property
    def models(self) -> SharedModels:
        return self.design.models

    @cached_property
    def treated(self) -> Floats:
        return self.codes[-1].astype(np.float64)

    @property
    def propensity(self) -> Floats:
        return self.means[0, TREATMENT]

    @cached_property
    def calibrated(self) -> Floats:
        """The propensity without its overfitting, by which overlap is judged: journal/sparse-doubts.md."""
        chances = self.propensity
        for place, covariate in enumerate(self.models.problem.covariates):
            if covariate.overfit:
                overfit = (self.codes[place] * covariate.overfit).clip(-_MOST_OVERFIT, _MOST_OVERFIT)
                chances = expit(logit(chances.clip(_TINY, 1 - _TINY)) - overfit)
        return chances

    def observed(self, by_arm: Floats) -> Floats:
        """Each row's value in its own arm."""
        return np.where(self.codes[-1], by_arm[1], by_arm[0])

    @cached_property
    def own_predictors(self) -> Floats:
        """(arms, rows): the last of the `own` columns."""
        return as_column(self.shared[:, OUTCOME] - self.models.centres[OUTCOME])

    @cached_property
    def own(self) -> OwnColumns:
        """The outcome's, in each row's own arm."""
        basis = self.design.basis
        return OwnColumns.of(basis.fmap.features(self.codes), basis, self.observed(self.own_predictors))

    @cached_property
    def held_propensity(self) -> Floats:
        return self.models.held(self.propensity)

    @cached_property
    def represented(self) -> Floats:
        """(arms, rows): the share of such patients that an arm stands for, which is 1 unless a chance is
        held."""
        held = self.held_propensity
        return np.array([(1 - self.propensity) / (1 - held), self.propensity / held])

    @cached_property
    def kept(self) -> Floats:
        """1 for a row that the study does not trim."""
        return is_kept(self.models.problem.trim, self.calibrated).astype(np.float64)

    @cached_property
    def weights(self) -> Floats:
        """The tilt over the chance of the row's own arm."""
        held = self.held_propensity
        return (
            self.kept * tilt(held, self.models.problem.estimand) / self.observed(np.array([1 - held, held]))
        )

    @cached_property
    def population(self) -> Floats:
        """How far each row counts in the estimand's population: h(e) + h'(e) (treated - e)."""
        match self.models.problem.estimand:
            case "ate":
                return self.kept
            case "att":
                return self.kept * self.treated
            case "overlap":
                return self.kept * np.square(self.treated - self.propensity)

    @cached_property
    def leeway(self) -> Floats:
        """How freely balancing may move each row's weight. The treated define the ATT, so theirs stay 1."""
        estimand = self.models.problem.estimand
        leeway = (
            self.kept * tilt(self.propensity, estimand) / tilt(np.array(self.models.treated_share), estimand)
        )
        return leeway * (1 - self.treated) if estimand == "att" else leeway

    @cached_property
    def fourier_codes(self) -> Shorts:
        midway = (self.shared[0, GUIDES] + self.shared[1, GUIDES]) / 2
        return fourier.with_predictors(self.codes, midway - self.models.centres[GUIDES, None])
