"""Times to readmission, death and loss, whose hazards change over time and have unlike shapes."""

import numpy as np
from scipy.special import expit

from tests.worlds.wards import ward

HORIZON = 90
SURVIVAL = {
    "outcome": "readmitted",
    "outcome_type": "survival",
    "follow_up": {"time": "time", "horizon": HORIZON, "competing": "died"},
}


def hazards(risk, treated, time):
    """Cumulative. Readmissions come early and deaths late."""
    share = time / HORIZON
    return 0.35 * np.exp(0.7 * risk - 0.4 * treated) * share**0.7, 0.2 * np.exp(0.6 * risk) * share**1.4


def followed(rows, seed, age=65.0, *, whole_days=False, crossing=False):
    """Sick and treated patients are lost sooner. With `crossing`, loss does not have proportional hazards."""
    columns, random = ward(rows, seed, age), np.random.default_rng([*np.ravel(seed), 1])
    risk, treated, draws = columns["risk"], columns["treated"], random.standard_exponential((3, rows))
    readmission, death = hazards(risk, treated, HORIZON)
    shape = 0.6 + 1.8 * expit(-2 * risk) if crossing else 1.8
    loss = (draws[2] / (0.4 * np.exp(0.5 * risk + 0.6 * treated))) ** (1 / shape)
    times = HORIZON * np.array([(draws[0] / readmission) ** (1 / 0.7), (draws[1] / death) ** (1 / 1.4), loss])
    if whole_days:  # lost patients were last seen at the end of a day
        times = np.array([*np.ceil(times[:2]), np.floor(times[2]) + 0.0])
    first = times.argmin(0)
    return columns | {"time": times.min(0), "readmitted": (first == 0) * 1.0, "died": (first == 1) * 1.0}


def network(*sizes, seed=0, **options):
    return {
        f"site_{at}": followed(n, [seed, at], 60.0 + 5 * (at % 3), **options) for at, n in enumerate(sizes)
    }


def truths(risk):
    """Differences in risk at days 9, 18 ... 90, in event-free days, and in days after a readmission."""
    time, arms = np.linspace(0, HORIZON, 901)[:, None], []
    risk = np.quantile(risk, (np.arange(500) + 0.5) / 500)
    for treated in (0, 1):
        readmission, death = hazards(risk, treated, time)
        free = np.exp(-readmission - death)
        middle = (free[1:] + free[:-1]) / 2
        curve = np.r_[0, np.cumsum((middle * np.diff(readmission, axis=0)).mean(1))]
        arms.append(np.r_[curve[90::90], middle.mean() * HORIZON, np.trapezoid(curve, dx=0.1)])
    difference = arms[1] - arms[0]
    return difference[:-2], difference[-2], difference[-1]
