"""Lets a site correct its terms with the shared Fourier features' part as an offset.

Otherwise the terms would fit the same signal again. The kernels take no offset, so the labels are changed
instead. See journal/fourier-models.md.
"""

from dataclasses import dataclass, replace

import numpy as np

from fedeffect.cohort.model_rows import Derived, ModelRows
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Floats, expit, total
from fedeffect.learner.site.fit_sample import FitSample, with_arm
from fedeffect.learner.site.likelihood import Likelihood
from fedeffect.messages.learner.design import Design
from fedeffect.messages.learner.fourier_features import FourierFeatures
from fedeffect.messages.learner.linear import Linear
from fedeffect.messages.learner.terms import Map

# Both are judgements, between trusting the network and trusting a few of the site's rows.
_CHECKED_ROWS = 16_384
_TRUST = 8.0  # the prior precision of the multiple of the shared change that suits a site, whose mean is 1


@dataclass(frozen=True)
class Offset(Derived):
    """A cohort whose labels have the means that they would have without the Fourier features' change."""

    design: Design
    whole: Map
    start: Floats  # (models, terms and Fourier features): the shared terms, with the site's intercepts
    change: Floats

    @classmethod
    def of(cls, design: Design, fourier: FourierFeatures, sample: FitSample, whole: Map) -> "Offset":
        """The shared change is scaled by the multiple, from 0 to 1, that best fits this fold's rows."""
        fold, guides = sample.held_out % design.plan.folds, list(design.plan.problem.guides)
        start, change = np.zeros((2, len(design.models), len(whole)))
        start[:, : len(design.terms)] = design.spread(design.candidates[0, fold])
        change[guides, : design.width] = fourier.change[fold, :, : design.width]
        change[guides, -fourier.law.count :] = fourier.untied(fourier.change[fold, :, design.width :])
        likelihood = Likelihood(sample.first(_CHECKED_ROWS), design.models, whole)
        start = likelihood.calibrate([start], _CHECKED_ROWS)
        both, sums = Linear(np.vstack([start, change])), np.zeros((4, len(start)))
        for chunk in likelihood.sample.chunks():
            before, moved = np.split(both.of_codes(whole, chunk.codes), 2)
            errors = likelihood.errors(before, chunk.labels, chunk.known)
            pushed = errors.weight * moved
            sums += [total(errors.weight), total(pushed), dot(errors.residual, moved), dot(pushed, moved)]
        weight, pushed, gain, cost = sums
        change[:, 0] = -pushed / np.maximum(weight, 1e-9)
        length = (gain + _TRUST) / (np.maximum(cost + change[:, 0] * pushed, 0.0) + _TRUST)
        return cls(sample.cohort, design, whole, start, change * length.clip(0, 1)[:, None])

    def read(self, start: int, stop: int) -> ModelRows:
        """A yes-or-no label is scaled towards one end, so that it stays between 0 and 1."""
        rows, guides = self.cohort.read(start, stop), list(self.design.plan.problem.guides)
        codes, labels = with_arm(rows, np.arange(len(rows.lots)), rows.treated), rows.labels.copy()
        found = Linear(np.vstack([self.start[guides], self.change[guides]])).of_codes(self.whole, codes)
        for m, before, moved in zip(guides, *np.split(found, 2), strict=True):
            if self.design.models[m].link == "identity":
                labels[m] -= moved
            else:
                without, within = (expit(each.clip(-12, 12)) for each in (before, before + moved))
                raised = 1 - (1 - labels[m]) * (1 - without) / (1 - within)
                labels[m] = np.where(moved > 0, labels[m] * without / within, raised)
        return replace(rows, labels=labels)
