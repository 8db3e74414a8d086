"""A site's hazards of the event, the competing event and censoring: proportional within each arm.

The shared models give each patient's chance of each ending by the horizon, and the time that they can expect
to be followed. A chance over that time is the cause's hazard if it is constant, whatever the other causes do.
A small Cox model on the logs then supplies the shape over time, and corrects them where hazards are not
constant.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.site.cohort.selection import Ending
from fedeffect.exact import linalg, tracing
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.tracing import exp, log
from fedeffect.study.conditions import Mask

# The constants are judgements, and were not tuned. journal/censoring.md checks the estimates that they give.
CELLS = 1000
"""Follow-up is cut into this many cells. Within one, events count as coming before censoring."""

_PRIOR_PRECISION = 10.0  # of each Cox slope, which steadies a fit with few events
_NEWTON_STEPS = 4
_MOST_LOG_RATIO = 6.0  # the limit on a log hazard ratio
_LEAST_CHANCE = 1e-5

Cells = NDArray[np.intp]


def cells_of(lived: Floats, known: Mask) -> Cells:
    """Cell 0 holds those whose follow-up was not recorded, as if censored at its start."""
    return np.maximum(np.ceil(lived * CELLS - 1e-3), 1).astype(np.intp) * known


def last_at_risk_of_censoring(cells: Cells, ending: NDArray[np.uint8]) -> Cells:
    return cells - (ending <= Ending.COMPETING)


def implied_log_hazards(chances: Floats, lived: Floats) -> Floats:
    """Endings over exposure for each cause, and then the exposure itself."""
    logs = log(np.maximum(np.concatenate([chances, lived[None]]), _LEAST_CHANCE))
    return np.concatenate([logs[:-1] - logs[-1], logs[-1:]])


@dataclass(frozen=True)
class Hazard:
    """The cumulative hazard to the end of cell c is baseline[c] x exp(slopes . (indices - centre))."""

    centre: Floats
    slopes: Floats
    baseline: Floats

    def ratio(self, indices: Floats) -> Floats:
        return _ratio(self.slopes, indices - self.centre[:, None])


def _ratio(slopes: Floats, centred: Floats) -> Floats:
    return exp(np.clip(tracing.total(slopes[:, None] * centred, 0), -_MOST_LOG_RATIO, _MOST_LOG_RATIO))


def fit_hazard(indices: Floats, last: Cells, struck: Mask, own: int) -> Hazard:
    """A Cox model by Breslow's partial likelihood, with a prior slope of 1 on the `own` index alone.

    `last` is the last cell in which each patient is at risk, and `struck` marks those whose follow-up ended
    there by this cause.
    """
    centre = total(indices) / max(len(last), 1)
    centred, prior = indices - centre[:, None], np.eye(len(indices))[own]
    counts, observed = np.bincount(last[struck], minlength=CELLS + 1), total(centred[:, struck])

    def at_risk(weights: Floats) -> Floats:
        return np.add.accumulate(np.bincount(last, weights, CELLS + 1)[::-1])[::-1]

    slopes = prior
    for _ in range(_NEWTON_STEPS if struck.any() else 0):
        ratio = _ratio(slopes, centred)
        exposed = np.maximum(at_risk(ratio), 1e-300)
        means = np.array([at_risk(ratio * row) for row in centred]) / exposed
        weighted = centred * (ratio * np.add.accumulate(counts / exposed)[last])
        information = total(weighted[:, None] * centred) - total(counts * means[:, None] * means)
        gradient = observed - total(counts * means) - _PRIOR_PRECISION * (slopes - prior)
        step = linalg.solve(information + _PRIOR_PRECISION * np.eye(len(prior)), gradient)
        slopes = slopes + step / max(1.0, 2 * float(np.abs(step).max()))
    # -log(1 - d / n) rather than d / n, so that a day on which many are censored is weighted in full.
    patients = at_risk(np.ones(len(last)))
    jumps = -log(np.maximum(1 - counts / np.maximum(patients, 1.0), 0.01))
    exposed = np.maximum(at_risk(_ratio(slopes, centred)), 1e-300)
    return Hazard(centre, slopes, np.add.accumulate(jumps * patients / exposed))
