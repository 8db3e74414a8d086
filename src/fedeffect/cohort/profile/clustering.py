"""Which covariates describe a cluster, such as a practice's size, and not a patient."""

import math

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.profile.sample import PatientSample
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.study.conditions import Mask
from fedeffect.study.model import Question
from fedeffect.study.table import Labels, Values

_SEVERAL = 5  # so many clusters seldom all choose one arm


def design_doublings(question: Question, sample: PatientSample, kept: Mask, patients: int) -> list[int]:
    """For each covariate, the doublings of its design effect, rounded up.

    That is the treatment's, if both vary mostly between clusters. Otherwise it is taken as 1, since telling
    apart clusters that have both arms only adjusts for them.
    """
    clusters = _ranks(sample.read(question.cluster or "")[kept])
    others = float(total(np.square(np.bincount(clusters)))) / max(len(clusters), 1) - 1
    treated = floats(sample.treated[kept])
    of_treatment = 1 + _excess(treated, clusters) * patients / max(len(clusters), 1)

    def describes_clusters(values: Values) -> bool:
        return not isinstance(values, Labels) and _excess(floats(_ranks(values)), clusters) > others / 2

    doublings = math.frexp(max(of_treatment, 1.0))[1] if describes_clusters(treated) else 0
    columns = (sample.read(name)[kept] for name in question.covariates)
    return [doublings * (describes_clusters(each) and _tells_apart(each, clusters)) for each in columns]


def _tells_apart(values: Values, clusters: NDArray[np.intp]) -> bool:
    """A number whose values are each shared by several clusters does so no more than a category."""
    return bool(_SEVERAL * _ranks(values).max(initial=0) > clusters.max(initial=0))


def _ranks(values: Values) -> NDArray[np.intp]:
    return np.unique(values.codes if isinstance(values, Labels) else values, return_inverse=True)[1]


def _excess(values: Floats, clusters: NDArray[np.intp]) -> float:
    """The design effect less 1: the correlation within clusters, times the others in a patient's cluster."""
    deviations = values - total(values) / max(len(values), 1)
    together = total(np.square(np.bincount(clusters, deviations)))
    return float(together) / max(float(total(deviations * deviations)), 1e-9) - 1
