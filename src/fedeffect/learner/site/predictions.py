"""The models with a site's own effects, and what they say of some rows in each arm."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from fedeffect.exact.fused import fused
from fedeffect.exact.maths import Floats, expit, floats, logit
from fedeffect.exact.rows import Shorts
from fedeffect.learner.interface import in_own_arm
from fedeffect.learner.site.own_effects import OwnColumns, OwnDesign, as_column, mean_of
from fedeffect.learner.site.passes import Sample
from fedeffect.messages.learner import fourier
from fedeffect.messages.learner.models import Basis, SharedModels, held_propensity
from fedeffect.messages.learner.regressions import GUIDES, OUTCOME, TREATMENT, is_kept, tilt
from fedeffect.study.model import Estimand
from fedeffect.support.caching import cached_property

_MOST_OVERFIT = 1.0
"""In a patient's log odds. More comes from a strong code, whose lack of overlap is real."""
_TINY = 1e-9


def in_parts(basis: Basis, coefficients: Floats) -> Floats:
    """Each function's part that is common to the arms, and then each one's part that changes sign."""
    return np.vstack([coefficients * ~basis.is_signed, coefficients * basis.is_signed])


class Weights(NamedTuple):
    """Each row's, before balancing."""

    kept: Floats
    """1 for a row that the study does not trim."""
    weights: Floats
    """The tilt over the chance of the row's own arm."""
    leeway: Floats
    """How freely balancing may move the weight. The treated define the ATT, so theirs stay 1."""


@dataclass(frozen=True)
class Predictions:
    design: OwnDesign
    sample: Sample
    coefficients: Floats  # (models, terms)
    shared: list[Floats]  # each model's shared predictors, (arms, rows)
    means: list[Floats]  # likewise

    @classmethod
    def of(cls, sample: Sample, design: OwnDesign, coefficients: Floats, effects: Floats) -> "Predictions":
        models, count = design.models, len(coefficients)
        shared = sample.lines(models.basis, in_parts(models.basis, coefficients))
        own = sample.lines(design.basis, in_parts(design.basis, effects[:count, :-1]))
        by_model = []
        for m, (centre, link) in enumerate(zip(models.centres[:count], models.links, strict=False)):
            parts = shared[m], shared[count + m], own[m], own[count + m]
            by_model.append(_by_arm(sample.codes[-1], *parts, effects[m, -1], centre, link))
        return cls(design, sample, coefficients, *map(list, zip(*by_model, strict=True)))

    @property
    def models(self) -> SharedModels:
        return self.design.models

    @property
    def treated(self) -> Shorts:
        return self.sample.codes[-1]

    @property
    def propensity(self) -> Floats:
        return self.means[TREATMENT][0]

    @cached_property
    def calibrated(self) -> Floats:
        """The propensity without its overfitting, by which overlap is judged: journal/sparse-doubts.md."""
        overfits = {
            at: each.overfit for at, each in enumerate(self.models.problem.covariates) if each.overfit
        }
        if not overfits:
            return self.propensity
        codes = self.sample.codes.copy()
        for at, overfit in overfits.items():
            codes[at] = np.rint(codes[at] * (1 - overfit))
        (sober,) = self.sample.with_codes(codes).lines(self.models.basis, [self.coefficients[TREATMENT]])
        return _less_overfit(self.propensity, self.shared[TREATMENT][0] - sober)

    @cached_property
    def own_predictors(self) -> Floats:
        """(arms, rows): the last of the `own` columns."""
        return as_column(self.shared[OUTCOME] - self.models.centres[OUTCOME])

    @cached_property
    def own(self) -> OwnColumns:
        """The outcome's, in each row's own arm."""
        basis = self.design.basis
        return OwnColumns.of(self.sample, basis, in_own_arm(self.treated, self.own_predictors))

    @cached_property
    def unbalanced(self) -> Weights:
        problem, given = self.models.problem, (self.propensity, self.calibrated, self.treated)
        return Weights(*_weights(*given, self.models.treated_share, problem.estimand, problem.trim))

    @cached_property
    def fourier_rows(self) -> Sample:
        """With the codes that the Fourier features read."""
        midway = np.array([shared[0] + shared[1] for shared in self.shared[GUIDES]]) / 2
        centred = midway - self.models.centres[GUIDES, None]
        return self.sample.with_codes(fourier.with_predictors(self.sample.codes, centred))


@fused
def _by_arm(
    treated: Shorts,
    common: Floats,
    signed: Floats,
    own_common: Floats,
    own_signed: Floats,
    multiple: float,
    centre: float,
    link: str,
) -> tuple[Floats, Floats]:
    """One model's shared predictors and its means, had each row been in either arm."""
    signs = 2.0 * treated - 1
    shared = np.stack([common - signed * signs, common + signed * signs])
    own = np.stack([own_common - own_signed * signs, own_common + own_signed * signs])
    return shared, mean_of(shared + own + multiple * as_column(shared - centre), link)


@fused
def _less_overfit(chances: Floats, overfit: Floats) -> Floats:
    return expit(logit(chances.clip(_TINY, 1 - _TINY)) - overfit.clip(-_MOST_OVERFIT, _MOST_OVERFIT))


@fused
def _weights(
    propensity: Floats,
    calibrated: Floats,
    treated: Shorts,
    treated_share: float,
    estimand: Estimand,
    trim: tuple[float, float] | None,
) -> tuple[Floats, Floats, Floats]:
    kept, held = is_kept(trim, calibrated).astype(np.float64), held_propensity(propensity, treated_share)
    leeway = kept * tilt(propensity, estimand) / tilt(floats(treated_share), estimand)
    weights = kept * tilt(held, estimand) / np.where(treated, held, 1 - held)
    return kept, weights, leeway * (1.0 - treated) if estimand == "att" else leeway
