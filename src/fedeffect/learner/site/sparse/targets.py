"""What each sparse model predicts, as a logistic regression whose residuals lie from -1 to 1."""

from dataclasses import dataclass

import numpy as np

from fedeffect.exact.maths import Floats, logit
from fedeffect.learner.site.passes import Sample
from fedeffect.messages.learner.linear import Index
from fedeffect.messages.learner.regressions import TREATMENT

_LEAST_CHANCE = 1e-4


@dataclass(frozen=True)
class Target:
    rows: Index
    labels: Floats
    worth: Floats
    offset: Floats


def target_of(sample: Sample, model: int) -> Target:
    """Censoring has proportional odds, about the Kaplan-Meier curve of the site's own arm.

    So follow-up may end in any pattern, such as on the day that a first supply runs out. And an early outcome
    does not pass for a low chance of censoring, which would leak the outcome into the score.
    """
    rows = np.flatnonzero(sample.worth[model])
    labels = sample.labels[model, rows]
    if model == TREATMENT:
        return Target(rows, labels, np.ones(len(rows)), np.zeros(len(rows)))
    usual = _censored_by_then(sample.exposure[rows], labels).clip(_LEAST_CHANCE, 1 - _LEAST_CHANCE)
    return Target(rows, labels / 2, 1 + labels, logit(usual))


def _censored_by_then(times: Floats, censored: Floats) -> Floats:
    """The chance of being censored before each row's time. A censored row also counts half of its ties."""
    _, places, ended = np.unique(times, return_inverse=True, return_counts=True)
    lost = np.bincount(places[censored > 0], minlength=len(ended))
    later = len(times) - np.cumsum(ended)
    staying = np.append(1.0, np.multiply.accumulate(1 - lost / np.maximum(later + lost, 1)))
    return 1 - (staying[places] + staying[places + (censored > 0)]) / 2
