"""Finds a covariate whose numbers are codes, such as diagnosis groups, and not measurements.

The models take neighbouring numbers to be alike, so they would leave most of its confounding.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.profile.sample import PatientSample
from fedeffect.dictionary.lines import add, line
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.messages.protocol import NotEstimable
from fedeffect.study.model import Question
from fedeffect.study.table import Labels, Values, is_blank

# These are judgements, between missing a column of codes and refusing a measurement.
_LEAST_VALUES, _LEAST_EACH = 30, 5  # a column is tested if it has so many values, each with so many patients
_MOST_COUNTED = 9.0  # of any one value's squared departure, so that a few true steps do not add up
_LEAST_EXCESS, _EXCESS_A_PATIENT = 0.3, 0.01
"""The mean squared departure must exceed 1 by the first, or by the second for each patient of a value."""
_POOLED_PATIENTS = 50  # the weight of the whole sample's variance in that of three neighbouring values
_FULL_GRID = 0.8  # a measurement with decimals takes this share of the possible values between its quartiles
_MOST_GROUPS, _BINS, _SWEEPS = 48, 12, 3  # for taking out what the other covariates explain


def check(column: str, values: Floats, sample: PatientSample, question: Question, slack: float) -> None:
    """Refuses if both the treatment and the outcome jump about from each value to the next.

    A score such as the Injury Severity Score jumps too, and passes if the other covariates explain that.
    """
    if np.count_nonzero(~np.isnan(few := values[:64]) & ~_is_on_grid(few, 100)) > 10 * slack:
        return
    rows = np.flatnonzero(~np.isnan(sample.outcome) & _is_on_grid(values, 100))
    if question.cluster:
        rows = rows[_independent(values[rows], sample.read(question.cluster)[rows])]
    if len(rows) < _LEAST_VALUES * _LEAST_EACH + 10 * slack:
        return
    distinct, places, counts = np.unique(values[rows], return_inverse=True, return_counts=True)
    if np.count_nonzero(counts >= _LEAST_EACH) < _LEAST_VALUES or _is_fine_measurement(distinct, counts):
        return
    labels = floats(sample.treated[rows]), sample.outcome[rows]
    if not all(_is_jagged(each, places, counts, slack) for each in labels):
        return
    groups = [_groups(sample.read(name)[rows]) for name in question.covariates if name != column]
    if all(_is_jagged(_unexplained(each, groups), places, counts, slack) for each in labels):
        raise NotEstimable(
            f"The covariate {column!r} seems to hold codes, but is read as a measurement, so it would not be "
            f"adjusted for. If they are codes, {add(line(column, 'type', 'code'))}. If it is a measurement, "
            f"{add(line(column, 'type', 'number'))}."
        )


def _independent(values: Floats, clusters: Values) -> NDArray[np.intp]:
    """The rows to judge by. A cluster's own number jumps just as clusters differ, so each counts once."""
    codes = clusters.codes if isinstance(clusters, Labels) else clusters
    _, firsts, places = np.unique(codes, return_index=True, return_inverse=True)
    return firsts if (values == values[firsts][places]).all() else np.arange(len(values))


def _is_on_grid(values: Floats, steps: int) -> NDArray[np.bool_]:
    """Whether each is a whole number of 1 / `steps`, to a table's precision."""
    scaled = np.clip(values, -1e30, 1e30) * steps
    return np.asarray(np.abs(scaled - np.rint(scaled)) <= 1e-7 * np.abs(scaled))


def _is_fine_measurement(distinct: Floats, counts: NDArray[np.intp]) -> bool:
    """Codes with a point leave gaps. A measurement leaves none, but jumps where one device rounds it."""
    low, high = np.searchsorted(np.cumsum(counts), [counts.sum() / 4, 3 * counts.sum() / 4])
    middle = distinct[low : high + 1]
    steps = next(steps for steps in (1, 10, 100) if _is_on_grid(middle, steps).all())
    return steps > 1 and len(middle) > _FULL_GRID * steps * (middle[-1] - middle[0])


def _groups(values: Values) -> NDArray[np.intp]:
    """Each patient's group by another covariate: its value if it has few, and otherwise a range of values."""
    if isinstance(values, Labels):
        common = np.bincount(values.codes + 1)[values.codes + 1] >= len(values) / (4 * _MOST_GROUPS)
        return np.unique(np.where(common, values.codes, -2), return_inverse=True)[1]
    if len(edges := np.unique(values)) > _MOST_GROUPS:
        edges = np.sort(values)[np.arange(1, _BINS) * len(values) // _BINS]
    return np.unique(np.where(is_blank(values), -1, np.searchsorted(edges, values)), return_inverse=True)[1]


def _unexplained(labels: Floats, groups: Sequence[NDArray[np.intp]]) -> Floats:
    """The residuals of an additive model, by backfitting."""
    for each in [*groups] * _SWEEPS:
        labels = labels - (np.bincount(each, labels) / np.bincount(each))[each]
    return labels


def _is_jagged(labels: Floats, places: NDArray[np.intp], counts: NDArray[np.intp], slack: float) -> bool:
    """By each value's departure from the mean of its two neighbours, whose square averages 1 by chance."""
    labels = labels - total(labels) / len(labels)
    common, pooled = counts >= _LEAST_EACH, total(labels * labels) / len(labels)
    means, sizes = np.bincount(places, labels)[common] / counts[common], counts[common]
    # Labels vary more where the risk is high, so each three values have a variance of their own.
    excess = np.bincount(places, labels * labels)[common] - sizes * means * means - (sizes - 1) * pooled
    local = np.maximum(excess[:-2] + excess[1:-1] + excess[2:], 0) / (
        sizes[:-2] + sizes[1:-1] + sizes[2:] + _POOLED_PATIENTS
    )
    variances = (1 / sizes[1:-1] + (1 / sizes[:-2] + 1 / sizes[2:]) / 4) * (pooled + local)
    gaps = means[1:-1] - (means[:-2] + means[2:]) / 2
    squares = np.minimum(gaps * gaps / np.maximum(variances, 1e-300), _MOST_COUNTED)
    material = min(_LEAST_EXCESS, _EXCESS_A_PATIENT * sizes.sum() / len(sizes))
    return bool(
        total(squares) / len(squares) > 1 + (1 + slack / 2) * max(material, 3.5 * np.sqrt(4 / len(squares)))
    )
