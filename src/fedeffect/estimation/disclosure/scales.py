"""Noise on a site's counts and typical sizes. These come first, since they set every later figure's noise."""

from dataclasses import dataclass

import numpy as np

from fedeffect.estimation.disclosure.noise import Noise, Share
from fedeffect.estimation.messages.protocol import Limits
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.message import Message

# The shares of mu squared are judgements, among those of journal/noise.md.
ROWS, WEIGHTS, RESIDUALS = Share(0.04), Share(0.02), Share(0.015, reads_outcome=True)

_LEAST_RESIDUAL = 1e-3  # of the outcome's variance, so that a constant outcome has some noise too


@dataclass(frozen=True)
class Scales:
    """Pairs run (control, treated). A patient's weight is the sum over that patient's rows in the arm."""

    rows: Floats
    patients: Floats
    weight: Floats  # the mean, over patients, of the squared weight
    heavy: Floats  # the same, weighted by the squared weight: sum w^4 / sum w^2
    effective: Floats  # an arm's effective size, as a share of its rows
    riesz: float  # nu^2, the weights' second moment over both arms
    tilt: float  # the mean of (T - e)^2
    residual: Floats | None  # a continuous outcome's mean squared residual
    kurtosis: Floats  # of that residual; 1 for an event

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
    patients = np.maximum(rows * np.rint(8 * arrays["patients"] / arrays["rows"]) / 8, limits.min_cell)
    everyone = float(total(patients))
    weight, heavy, effective, (riesz, tilt) = noise.scale(
        WEIGHTS, arrays["weights"], 1.5 / np.array([patients, patients / 2, 2 * patients, [everyone] * 2])
    )
    residual, kurtosis = None, np.ones(2)
    if "residuals" in arrays:
        squares, fourths = np.maximum(arrays["residuals"], _LEAST_RESIDUAL)
        kurtosis = noise.scale(RESIDUALS, fourths, np.maximum(2 / patients, 0.01))
        residual = noise.scale(
            RESIDUALS, squares, np.maximum(np.minimum(kurtosis / patients, 0.04), 2 / patients)
        )
    if not noise.is_off:  # no weights can be smaller than equal ones
        weight = np.maximum(weight, np.square(total(rows) / patients))
    heavy, effective = np.maximum(heavy, weight), np.minimum(effective, 1.0)
    return Scales(rows, patients, weight, heavy, effective, riesz, tilt, residual, np.maximum(kurtosis, 1.0))
