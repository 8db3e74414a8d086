"""Twenty hospitals that differ in size, patients, prescribing and risk, and the truth about them."""

from dataclasses import dataclass

import numpy as np
import pandas as pd
from scipy.optimize import brentq
from scipy.special import expit

HORIZON = 365
SITES = 20
HAZARD_RATIOS = {"stroke": 0.7, "bleed": 1.3}
TRIM = (0.25, 0.75)

_SHARES = np.geomspace(1, 10, SITES) / np.geomspace(1, 10, SITES).sum()
_AGES, _HABITS, _RISKS = np.random.default_rng(0).normal(size=(3, SITES))
_TRUTH_ROWS = 400_000


@dataclass(frozen=True)
class World:
    rows: int
    hazard: float
    """Of each outcome over the horizon, for a usual untreated patient."""
    estimand: str = "ate"
    on_treatment: bool = False
    trims: bool = False
    selection: float = 0.9
    """The log odds of treatment for each unit of severity."""
    short: str = ""
    """Who is followed for less time at the riskier half of the sites: "both" arms, or the "treated"."""

    def study(self):
        follow_up = {"time": "days_to_stroke", "horizon": HORIZON, "times": {"bleed": "days_to_bleed"}}
        if self.on_treatment:
            follow_up["on_treatment"] = {"stop": "days_to_stop"}
        study = {
            "treatment": "treated",
            "outcome": "stroke",
            "outcome_type": "survival",
            "covariates": ["age", "creatinine", "diabetes", "platelets"],
            "estimand": self.estimand,
            "secondary_outcomes": ["bleed"],
            "subgroups": {"old": "age >= 65"},
            "follow_up": follow_up,
        }
        return study | ({"trim": TRIM} if self.trims else {})

    def tilt(self, propensity):
        tilts = {"ate": propensity**0, "att": propensity, "overlap": propensity * (1 - propensity)}
        is_kept = (propensity >= TRIM[0]) & (propensity <= TRIM[1])
        return tilts[self.estimand] * (is_kept if self.trims else 1)


def _worlds():
    for events, rows, hazard in ((80, 4000, 0.022), (8000, 50_000, 0.2)):
        for estimand in ("ate", "att", "overlap"):
            yield f"{events}_{estimand}", World(rows, hazard, estimand)
            yield f"{events}_{estimand}_on_treatment", World(rows, 1.5 * hazard, estimand, on_treatment=True)
        yield f"{events}_trimmed", World(rows, 1.2 * hazard, trims=True)
    yield "poor_overlap", World(12_000, 0.2, selection=3.0)
    yield "short_sites", World(20_000, 0.3, short="both")
    yield "short_arms", World(20_000, 0.3, short="treated")


WORLDS = dict(_worlds())


def draw(world, seed, count=None):
    """Columns whose names begin with an underscore are the truth, which no site has.

    Platelets that are far from usual, either way, deter the drug and cause bleeds, but no strokes.
    """
    rng = np.random.default_rng(seed)
    count = count or world.rows
    site = rng.choice(SITES, count, p=_SHARES)
    rows = pd.DataFrame({"_site": site, "age": np.rint(rng.normal(65 + 4 * _AGES[site], 12))})
    rows["creatinine"] = rng.lognormal(0, 0.35, count).round(2)
    rows["diabetes"] = 1 * (rng.random(count) < 0.25)
    rows["platelets"] = np.rint(rng.normal(250, 50, count))
    severity = (rows.age - 65) / 25 + np.log(rows.creatinine) + 0.5 * rows.diabetes
    unusual = np.abs(rows.platelets - 250) / 50 - 0.8
    rows["_propensity"] = expit(world.selection * severity - 0.5 * unusual + 0.3 * _HABITS[site] - 0.3)
    rows["treated"] = 1 * (rng.random(count) < rows._propensity)

    is_short = (_RISKS[site] > np.median(_RISKS)) * {"": 0, "both": 1, "treated": rows.treated}[world.short]
    lost = np.minimum(rng.exponential(HORIZON / (0.3 + 1.5 * is_short), count), HORIZON + 1)
    rows["days_to_stop"] = rng.exponential(HORIZON / np.exp(0.5 * severity + 0.4 * rows.treated - 0.5))
    usual = world.hazard * np.exp(0.5 * severity + (0.7 if world.short else 0.3) * _RISKS[site])
    for outcome, hazard in (("stroke", usual), ("bleed", usual * np.exp(0.6 * unusual - 0.4))):
        day = rng.exponential(HORIZON / (hazard * HAZARD_RATIOS[outcome] ** rows.treated))
        rows[f"_{outcome}"] = hazard
        rows[outcome] = 1 * (day < lost)
        rows[f"days_to_{outcome}"] = np.minimum(day, lost)
    return rows


def parts_of(rows):
    """Each part of a result, with its outcome and its patients."""
    return {
        "main": ("stroke", rows),
        "subgroup": ("stroke", rows[rows.age >= 65]),
        "secondary": ("bleed", rows),
    }


def follow_up_of(world, rows, outcome):
    """Each row's time at risk as a share of the horizon, and whether it ended in the event."""
    days = rows[f"days_to_{outcome}"].to_numpy()
    end = np.minimum(rows.days_to_stop.to_numpy() if world.on_treatment else np.inf, HORIZON)
    return np.minimum(days, end) / HORIZON, (rows[outcome].to_numpy() == 1) & (days <= end)


def truth(world):
    """Ratios are logs. That of hazards is an average over each arm's own time at risk."""
    everyone = draw(world, 2**40, _TRUTH_ROWS)
    times = (np.arange(50) + 0.5) / 50
    followed = [_not_censored(world, everyone[everyone.treated == arm], times) for arm in (0, 1)]
    found = {}
    for part, (outcome, rows) in parts_of(everyone).items():
        weights = world.tilt(rows._propensity.to_numpy())
        weights = weights / weights.sum()
        hazards = np.outer([1, HAZARD_RATIOS[outcome]], rows[f"_{outcome}"])
        alive = np.exp(-hazards[:, None] * times[:, None])
        at_risk = alive @ weights * followed
        events = (alive * hazards[:, None]) @ weights * followed
        control, treated = 1 - np.exp(-hazards) @ weights
        rates = (events / followed).sum(1) / (at_risk / followed).sum(1)
        found[part, "risk difference"] = treated - control
        found[part, "risk if treated"] = treated
        found[part, "risk ratio"] = np.log(treated / control)
        found[part, "hazard ratio"] = log_hazard_ratio(events, at_risk)
        found[part, "rate ratio"] = np.log(rates[1] / rates[0])
    return found


def log_hazard_ratio(events, at_risk):
    """Cox's estimate, from each arm's events and time at risk in short steps."""

    def score(log_ratio):
        raised = at_risk[1] * np.exp(log_ratio)
        return np.sum(events[1] - events.sum(0) * raised / (raised + at_risk[0]))

    return brentq(score, -9, 9)


def _not_censored(world, rows, times):
    lived, had_event = follow_up_of(world, rows, "stroke")
    order = np.argsort(lived)
    remaining = np.cumprod(1 - ~had_event[order] / np.arange(len(rows), 0, -1))
    return np.interp(times, lived[order], remaining)
