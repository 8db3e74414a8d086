"""Allows for the propensity's score being an estimate. It holds some chance, and misses some confounding.

It is used on the rows that it was fitted to, since only then does it balance them. journal/sparse-doubts.md
has the trials, those of cross-fitting among them.
"""

from dataclasses import dataclass, replace

import numpy as np

from fedeffect.cohort.model_rows import ModelRows
from fedeffect.exact.maths import Floats, expit, logit
from fedeffect.learner.interface import Fitted
from fedeffect.learner.site.passes import Sample
from fedeffect.learner.site.predictions import Predictions
from fedeffect.learner.site.site_fit import SiteModels, removed_bias
from fedeffect.messages.learner.bias_rule import unlearned_share
from fedeffect.messages.learner.problem import CODE_UNIT
from fedeffect.messages.learner.regressions import GUIDES, TREATMENT
from fedeffect.messages.learner.sparse.model import SparseModel

_MOST_CHANCE = 1.0
"""In a patient's log odds. More comes from a strong code, whose lack of overlap is real."""
_TINY = 1e-9


@dataclass(frozen=True)
class WithDoubts:
    """A `SiteFit`, with the same weights and means as `models`."""

    models: SiteModels
    sparse: SparseModel

    @property
    def freedom(self) -> float:
        return self.models.freedom

    def predict(self, rows: ModelRows) -> Fitted:
        fitted = self.models.predict(rows)
        place = len(rows.codes) - len(self.sparse.scales) + TREATMENT
        usual = rows.codes.copy()
        usual[place] = 0
        without = self._guides(replace(rows, codes=usual))
        evidence = fitted.evidence.copy()
        evidence[0] += unlearned_share(self.sparse.information) * removed_bias(without, self._guides(rows))
        score = rows.codes[place] * (self.sparse.scales[TREATMENT] / CODE_UNIT)
        calibrated = _calibrated(fitted.propensity, without.propensity, self.sparse.optimism * score)
        return replace(fitted, evidence=evidence, calibrated=calibrated)

    def _guides(self, rows: ModelRows) -> Predictions:
        design = self.models.design
        return Predictions.of(
            Sample.of_block(rows), design, design.models.coefficients[GUIDES], self.models.effects
        )


def _calibrated(propensity: Floats, without: Floats, by_chance: Floats) -> Floats:
    """What the score adds to the log odds is scaled down to the variance that is not chance's."""
    fitted, plain = logit(np.array([propensity, without]).clip(_TINY, 1 - _TINY))
    added = fitted - plain
    real_share = np.maximum(1 - np.abs(by_chance) / (np.abs(added) + _TINY), 0.0)
    return expit(fitted - (added * (1 - np.sqrt(real_share))).clip(-_MOST_CHANCE, _MOST_CHANCE))
