"""Networks in which one known severity drives both the treatment and death, and the drug does nothing."""

import numpy as np
from scipy.special import expit

from tests.worlds.wards import run

NUMBERS = {"age": (70, 12), "urea": (7, 2.5), "pressure": (72, 12), "oxygen": (94, 3), "pulse": (88, 16)}
FLAGS = {"confused": 0.15, "smoker": 0.25}


def network(seed, severity, sizes=(450,) * 10, treats=0.0, harms=-1.3, **flags):
    """`severity` is added to both log odds. A further flag has one share for all, or a share by site size."""
    sites = {}
    for at, rows in enumerate(sizes):
        random = np.random.default_rng([seed, at])
        columns = {name: random.normal(*law, rows).round(1) for name, law in NUMBERS.items()}
        for name, share in (FLAGS | flags).items():
            columns[name] = 1.0 * (random.random(rows) < (share[rows] if isinstance(share, dict) else share))
        for name, base in (("treated", treats), ("died", harms)):
            columns[name] = 1.0 * (random.random(rows) < expit(severity(columns) + base))
        sites[f"site_{at}"] = columns
    return sites


def studied(sites, options=None, **changes):
    covariates = [name for name in sites["site_0"] if name not in ("treated", "died")]
    study = {"outcome": "died", "outcome_type": "binary", "covariates": covariates, "features": None}
    return run(sites, options, **study | changes)


def linear(c):
    return (c["age"] - 70) / 20 + (c["urea"] - 7) / 5 + 0.7 * c["confused"]


def two_signs(c):
    return 2.4 * (c["confused"] + (c["urea"] > 9) + (c["pressure"] <= 60) + (c["age"] >= 80) >= 2) - 0.4


def interactions(c):
    return (c["urea"] - 7) * (94 - c["oxygen"]) / 9 + (2 * c["smoker"] - 1) * (c["pulse"] - 88) / 24
