"""Noise on a site's counts and typical sizes. These come first, since they set every later figure's noise."""

from dataclasses import dataclass

import numpy as np

from fedeffect.disclosure.decisions import drawn_margins
from fedeffect.disclosure.noise import Noise, Share
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.message import Message
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import ScoreRequest
from fedeffect.study.outcomes import shapes_outcome

# The shares of mu squared are judgements, among those of journal/noise.md.
ROWS, WEIGHTS, RESIDUALS = Share(0.04), Share(0.02), Share(0.03, reads_outcome=True)

_REACH_OF_A_KURTOSIS = 6.0  # the squared reach of default bounds is about this many times the kurtosis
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
    kurtosis: Floats  # of that residual, as its bounds suggest; 1 for an event
    reach: float  # as `hidden_reach` gives it, or 0 for an event

    @property
    def total(self) -> float:
        return float(total(self.rows))

    @property
    def influence(self) -> Floats:
        """The square of how far one patient moves an arm's total: an event, or a far outcome."""
        if self.residual is None:
            return self.weight
        return self.weight * np.maximum(self.reach * self.reach, self.residual)


def hidden_reach(request: ScoreRequest) -> float:
    """How far out a continuous outcome is hidden in full, in standard deviations. It is public.

    Where the study shapes the outcome, it is the bounds' whole reach. To give a plain column that too would
    double the width at small sites, as journal/outcome-bounds.md measures. So it takes half the reach, less
    one standard deviation.
    """
    reach = request.encoding.outcome.reach
    if shapes_outcome(request.question):
        return reach
    return max(reach / 2 - 1, min(reach, 1.0))


def scales(noise: Noise, request: ScoreRequest, exact: Message, limits: Limits) -> Scales:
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
    if "residuals" in arrays:
        reach = hidden_reach(request)
        residual = _residual(noise, arrays["residuals"], reach, patients)
        furthest = request.encoding.outcome.reach
        kurtosis = np.full(2, max(furthest * furthest / _REACH_OF_A_KURTOSIS, 3.0))
    if not noise.is_off:  # no weights can be smaller than equal ones
        weight = np.maximum(weight, np.square(total(rows) / patients))
    heavy, effective = np.maximum(heavy, weight), np.minimum(effective, 1.0)
    return Scales(rows, patients, rows_each, weight, heavy, effective, riesz, tilt, residual, kurtosis, reach)


def _residual(noise: Noise, exact: Floats, reach: float, patients: Floats) -> Floats:
    """Each arm's mean squared residual. Where noise swamps it, it tends to the network's variance."""
    one = reach * reach / patients
    noisy = noise.add(RESIDUALS, exact, one)
    if noise.is_off:
        return np.maximum(exact, _LEAST_RESIDUAL)
    return np.maximum(noisy.towards(1.0, 1.0).values, np.maximum(one, _LEAST_RESIDUAL))


def _rows_each(noise: Noise, rows: Floats, patients: Floats, limits: Limits) -> Floats:
    """The rows for each patient, to an eighth of a doubling. Noise takes a few patients' further rows off, so
    that a few look like none, and no patient decides the rounding."""
    fewer = drawn_margins(noise, len(rows), limits) * rows / patients
    fraction, power = np.frexp(np.maximum((rows - fewer) / patients, 1.0))
    return np.ldexp(np.rint(16 * fraction) / 16, power)
