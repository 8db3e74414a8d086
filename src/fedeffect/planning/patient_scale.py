"""How one patient's hazard of an outcome changes during follow-up.

The network's hazard is hers times the case mix of those at risk, which changes as frail patients and whole
hospitals leave. The Census tells the two apart: an interval's events, over those that its patients' own past
would give, are its hazard over the mean before it. Noise would build up along that chain, so both are fitted
at once, with a case mix that is free to change only as patients leave.
"""

import numpy as np

from fedeffect.exact.linalg import inverse, matmul, matvec, solve
from fedeffect.exact.maths import Floats, exp, floats, log, total
from fedeffect.messages.score.census import FIRST_LINK
from fedeffect.messages.score.plan import FINE_EDGES

_WIDTHS = np.diff(floats(FINE_EDGES))
_COUNT = len(_WIDTHS)
_STARTS = floats(FINE_EDGES[FIRST_LINK:-1])
_STEPS = np.diff(np.eye(_COUNT), axis=0)
_ITERATIONS = 30
_CONVERGED = 0.01

_APART = floats(np.abs(np.arange(_COUNT)[:, None] - np.arange(_COUNT)))
_LOG_TIMES = log(floats(FINE_EDGES[1:]))
_BOTH_ARMS, _ONE_ARM = (
    inverse(100.0 + power * power * np.outer(_LOG_TIMES, _LOG_TIMES) + rest * rest * exp(-_APART / 2))
    for power, rest in ((0.3, 0.6), (0.1, 0.15))
)
"""The precisions of the log hazards, and of an arm's differences from them. Each is a level, a power of time,
and a rest in which neighbours are alike."""
_MIX_DRIFT, _MIX_BY_LEAVING = 0.1, 1.5
"""How far the log case mix may move between intervals: in any case, and for each fall in the log at risk."""
_DEGREES = 3.0  # of the t prior on those moves, since a hospital may leave one outcome alone


def patient_scales(events: Floats, expected: Floats, exposure: Floats, noise: float) -> Floats:
    """(arms, fine edges): the share of her cumulative hazard that has accrued by each.

    `events` and `expected` are one outcome's rows of the Census's parts, and `noise` is the variance on each.
    Each arm is drawn towards the course of both.
    """
    events_in_all, expected_in_all, exposure_in_all = (
        total(each, 0) for each in (events, expected, exposure)
    )
    both = _fitted(
        events_in_all, expected_in_all, exposure_in_all, 2 * noise, np.zeros((2, _COUNT)), _BOTH_ARMS
    )
    logs = [_fitted(events[arm], expected[arm], exposure[arm], noise, both, _ONE_ARM)[0] for arm in (0, 1)]
    accrued = np.add.accumulate(exp(logs) * _WIDTHS, axis=1)
    return np.hstack([np.zeros((2, 1)), accrued / accrued[:, -1:]])


def _fitted(
    events: Floats, expected: Floats, exposure: Floats, noise: float, guess: Floats, precision: Floats
) -> Floats:
    """The logs of the hazard and of the case mix, in each interval."""
    counts = np.append(events, expected)
    precisions = 1 / (noise + 1 + np.maximum(counts, 0.0) / 10)
    if_constant = exposure * max(float(total(events)), 1.0) / total(exposure)
    freedom = np.square(_MIX_DRIFT + _MIX_BY_LEAVING * np.abs(np.diff(log(exposure / _WIDTHS))))
    logs = guess.copy()
    prior = np.zeros((2 * _COUNT, 2 * _COUNT))
    prior[:_COUNT, :_COUNT] = precision
    for _ in range(_ITERATIONS):  # of Gauss and Newton
        stiffness = (_DEGREES + 1) / (_DEGREES * freedom + np.square(np.diff(logs[1] - guess[1])))
        prior[_COUNT:, _COUNT:] = matmul(_STEPS.T * stiffness, _STEPS) + 1e-3
        means, slopes = _counts_for(logs, if_constant)
        weighted = slopes.T * precisions
        gradient = matvec(weighted, counts - means) - matvec(prior, (logs - guess).ravel())
        step = solve(matmul(weighted, slopes) + prior, gradient).reshape(logs.shape)
        logs += step / max(1.0, float(np.abs(step).max()))
        if np.abs(step).max() < _CONVERGED:
            break
    return logs


def _counts_for(logs: Floats, if_constant: Floats) -> tuple[Floats, Floats]:
    """The events and then the expected ones, with their slopes on the logs."""
    hazards, mix = exp(logs)
    earlier = np.tri(_COUNT, k=-1)[FIRST_LINK:] * hazards * _WIDTHS / _STARTS[:, None]
    places = np.r_[:_COUNT, FIRST_LINK:_COUNT]
    on_hazards = np.vstack([np.diag(hazards), earlier]) * (if_constant * mix)[places, None]
    means = total(on_hazards)
    return means, np.hstack([on_hazards, np.eye(_COUNT)[places] * means[:, None]])
