"""Finds a covariate whose numbers are codes, such as diagnosis groups, and not measurements.

The models take neighbouring numbers to be alike, so they would leave most of its confounding.
"""

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.messages.protocol import NotEstimable
from fedeffect.estimation.site.profile.sample import PatientSample
from fedeffect.exact.maths import Floats, floats, total

# These are judgements, between missing a column of codes and refusing a measurement.
_LEAST_VALUES, _LEAST_EACH = 30, 5  # a column is tested if it has so many values, each with so many patients
_MOST_COUNTED = 9.0  # of any one value's squared departure, so that a few true steps do not add up
_LEAST_EXCESS = 0.3  # by which the mean squared departure must exceed 1, however many values there are


def check(column: str, values: Floats, sample: PatientSample, slack: float) -> None:
    """Refuses whole numbers if both the treatment and the outcome jump about from each value to the next."""
    if np.count_nonzero(~np.isnan(few := values[:64]) & (few != np.rint(few))) > 10 * slack:
        return
    rows = np.flatnonzero(~np.isnan(sample.outcome) & (values == np.rint(values)))
    if len(rows) < _LEAST_VALUES * _LEAST_EACH + 10 * slack:
        return
    whole = values[rows] - values[rows].min()
    places = whole.astype(np.intp) if whole.max() < len(rows) else np.unique(whole, return_inverse=True)[1]
    counts = np.bincount(places)
    if np.count_nonzero(counts >= _LEAST_EACH) < _LEAST_VALUES:
        return
    if _is_jagged(floats(sample.treated[rows]), places, counts, slack) and _is_jagged(
        sample.outcome[rows], places, counts, slack
    ):
        raise NotEstimable(
            f"The covariate {column!r} seems to hold codes, but is read as a measurement, so it would not be "
            "adjusted for. List it under `text` in each site's mapping."
        )


def _is_jagged(labels: Floats, places: NDArray[np.intp], counts: NDArray[np.intp], slack: float) -> bool:
    """By each value's departure from the mean of its two neighbours, whose square averages 1 by chance."""
    labels = labels - total(labels) / len(labels)
    common = counts >= _LEAST_EACH
    means, sizes = np.bincount(places, labels)[common] / counts[common], counts[common]
    variances = (
        (1 / sizes[1:-1] + (1 / sizes[:-2] + 1 / sizes[2:]) / 4) * total(labels * labels) / len(labels)
    )
    gaps = means[1:-1] - (means[:-2] + means[2:]) / 2
    squares = np.minimum(gaps * gaps / np.maximum(variances, 1e-300), _MOST_COUNTED)
    return bool(
        total(squares) / len(squares)
        > 1 + (1 + slack / 2) * max(_LEAST_EXCESS, 3.5 * np.sqrt(4 / len(squares)))
    )
