"""Hospitals at which the treatment does nothing, and one covariate sways both it and the outcome."""

import numpy as np
from scipy.special import expit

TIMED = {"outcome": "stroke", "outcome_type": "survival", "covariates": ["severity"]}
BY_A_YEAR = {"time": "days_to_stroke", "horizon": 365}


def timed(random, name, rates):
    day = np.ceil(random.exponential(1 / rates))
    return {name: 1.0 * (day <= 500), f"days_to_{name}": day.clip(max=500)}


def by_severity(rows, seed, controls=(), sway_of_controls=0.0, usual_days=1500):
    random = np.random.default_rng(seed)
    severity = random.normal(0, 1, rows).round(2)
    columns = {"severity": severity, "treated": 1.0 * (random.random(rows) < expit(1.3 * severity))}
    columns |= timed(random, "stroke", np.exp(severity) / usual_days)
    for name in controls:
        columns |= timed(random, name, np.exp(sway_of_controls * severity) / 1500)
    return columns


def by_frailty(rows, seed, days=(160, 30)):
    """`days` is the mean time to a stroke, in the others and in the frail."""
    random = np.random.default_rng(seed)
    frail = random.random(rows) < 0.4
    columns = {"severity": random.normal(0, 1, rows).round(2), "frail": 1.0 * frail}
    columns["treated"] = 1.0 * (random.random(rows) < 0.3 + 0.4 * frail)
    return columns | timed(random, "stroke", 1 / np.array(days)[1 * frail])


def hospitals(world, *sizes, **options):
    return {f"site_{at}": world(rows, at, **options) for at, rows in enumerate(sizes)}


def errors_off(interval, truth):
    """In the standard errors that the interval implies on that side."""
    reach = (interval.high if truth > interval.estimate else interval.low) - interval.estimate
    return 1.96 * (truth - interval.estimate) / reach
