"""Noise on a site's counts and typical sizes. These come first, since they set every later figure's noise."""

from dataclasses import dataclass

import numpy as np

from fedeffect.frozen.disclosure.decisions import drawn_margins
from fedeffect.frozen.disclosure.noise import Noise, Share
from fedeffect.frozen.messages.protocol import Limits
from fedeffect.frozen.exact.maths import Floats, total
from fedeffect.frozen.exact.message import Message

# The shares of mu squared are judgements, among those of journal/noise.md.
ROWS, WEIGHTS, RESIDUALS = Share(0.04), Share(0.02), Share(0.015, reads_outcome=True)
FENCED_RESIDUALS = Share(2 * RESIDUALS.size, reads_outcome=True)  # no kurtosis is sent with them

_LEAST_RESIDUAL = 1e-3  # of the outcome's variance, so that a constant outcome has some noise too


@dataclass(frozen=True)
class Scales:
    """Pairs run (control, treated). A patient's weight is the sum over that patient's rows in the arm."""

    rows: Floats
    patients: Floats  # those with an outcome
    rows_each: float  # for a patient of the cohort, with an outcome or not
    weight: Floats  # the mean, over patients, of the squared weight
    heavy: Floats  # the same, weighted by the squared weight: sum w^4 / sum w^2
    effective: Floats  # an arm's effective size, as a share of its rows
    riesz: float  # nu^2, the weights' second moment over both arms
    tilt: float  # the mean of (T - e)^2
    residual: Floats | None  # a continuous outcome's mean squared residual
    kurtosis: Floats  # of that residual; 1 for an event
    reach: float  # the furthest that a continuous outcome can be, where the fence is fixed, or else 0

    @property
    def total(self) -> float:
        return float(total(self.rows))

    @property
    def influence(self) -> Floats:
        """The square of how far one patient moves an arm's total: an event, or one residual.

        For a normal residual that is its variance. Where a few values dwarf the rest, it is their square.
        """
        if self.residual is None:
            return self.weight
        return self.weight * self.residual * np.maximum(self.kurtosis - 2, 1.0)


def scales(noise: Noise, exact: Message, limits: Limits) -> Scales:
    arrays = exact.arrays
    rows = np.maximum(np.rint(noise.add(ROWS, arrays["rows"], 1.0).values), limits.min_cell)
    # A mean over an arm moves by about one part in its patients.
    patients = np.maximum(
        rows / _rows_each(noise, arrays["rows"], arrays["patients"], limits), limits.min_cell
    )
    (rows_each,) = _rows_each(noise, total(arrays["rows"])[None], arrays["eligible"][None], limits).tolist()
    everyone = float(total(patients))
    weight, heavy, effective, (riesz, tilt) = noise.scale(
        WEIGHTS, arrays["weights"], 1.5 / np.array([patients, patients / 2, 2 * patients, [everyone] * 2])
    )
    residual, kurtosis, reach = None, np.ones(2), 0.0
    if "fence" in arrays:
        reach, least = arrays["fence"].tolist()
        one = reach * reach / patients
        noisy = noise.add(
            FENCED_RESIDUALS, arrays["residuals"][0], np.maximum(one, _LEAST_RESIDUAL / patients)
        )
        residual = np.maximum(noisy.values, np.maximum(one, max(least, _LEAST_RESIDUAL)))
        kurtosis = 2 + np.maximum(reach * reach / residual, 1.0)
    elif "residuals" in arrays:
        squares, fourths = np.maximum(arrays["residuals"], _LEAST_RESIDUAL)
        kurtosis = noise.scale(RESIDUALS, fourths, np.maximum(2 / patients, 0.01))
        residual = noise.scale(
            RESIDUALS, squares, np.maximum(np.minimum(kurtosis / patients, 0.04), 2 / patients)
        )
    if not noise.is_off:  # no weights can be smaller than equal ones
        weight = np.maximum(weight, np.square(total(rows) / patients))
    heavy, effective, kurtosis = (
        np.maximum(heavy, weight),
        np.minimum(effective, 1.0),
        np.maximum(kurtosis, 1.0),
    )
    return Scales(rows, patients, rows_each, weight, heavy, effective, riesz, tilt, residual, kurtosis, reach)


def _rows_each(noise: Noise, rows: Floats, patients: Floats, limits: Limits) -> Floats:
    """The rows for each patient, to an eighth of a doubling. Noise takes a few patients' further rows off, so
    that a few look like none, and no patient decides the rounding."""
    fewer = drawn_margins(noise, len(rows), limits) * rows / patients
    fraction, power = np.frexp(np.maximum((rows - fewer) / patients, 1.0))
    return np.ldexp(np.rint(16 * fraction) / 16, power)
