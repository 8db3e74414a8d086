"""Flat hospitals in which a fifth to a third are treated, and the sicker more often."""

import numpy as np
import pandas as pd
from scipy.special import expit

from benchmarks.accuracy.designs import reference
from fedeffect.study.memory import MemoryTable

SIZES = (4000, 2500, 1200, 300)
COVARIATES = ["age", "pulse", "weight", "frail", "diabetes"]
HORIZON, _HAZARD_RATIO = 365, 0.75
_PLAIN = {"treatment": "treated", "covariates": COVARIATES, "subgroups": {"frail": "frail"}}
_OUTCOMES = {
    "stay": {"outcome": "stay", "outcome_type": "continuous"},
    "death": {
        "outcome": "died",
        "outcome_type": "survival",
        "follow_up": {"time": "days", "horizon": HORIZON},
    },
}


def study(outcome, **matching):
    return _PLAIN | _OUTCOMES[outcome] | {"matching": matching}


def hospital(draw, size, lost=0.3):
    """`lost` is the hazard of censoring over the horizon."""
    age, pulse, weight = draw.normal(size=(3, size))
    frail, diabetes = draw.random((2, size)) < 0.3
    chance = expit(-1.4 + draw.normal(0, 0.3) + 0.5 * age + 0.4 * pulse + 0.6 * frail)
    treated = draw.random(size) < chance
    risk = 0.4 * age + 0.2 * pulse + 0.3 * weight + 0.4 * frail + 0.3 * diabetes + draw.normal(0, 0.2)
    hazard = 0.25 * np.exp(risk) / HORIZON
    death, leaving = (
        draw.exponential(size=size) / each
        for each in (hazard * _HAZARD_RATIO**treated, lost / HORIZON + 1e-12)
    )
    on_stay = -0.3 - 0.3 * frail
    columns = dict(
        zip(COVARIATES, (65 + 10 * age, 80 + 12 * pulse, 80 + 15 * weight, frail, diabetes), strict=True)
    )
    rows = pd.DataFrame(columns).assign(
        treated=treated,
        stay=8 + 2 * risk + on_stay * treated + 1.2 * draw.normal(size=size),
        died=death < np.minimum(leaving, HORIZON),
        days=np.ceil(np.minimum(np.minimum(death, leaving), HORIZON)),
    )
    table = MemoryTable.of({name: rows[name].to_numpy(float) for name in rows})
    return table, rows.assign(hazard=hazard, on_stay=on_stay, chance=chance)


def in_sets(rows, covariates, ratio=None, strata=None):
    """The matched or stratified rows, with their sets, their weights and their place in the population."""
    terms = reference.columns(rows, covariates)
    scores = reference.log_odds(terms, rows.treated)
    sets = np.full(len(rows), -1)
    for among in rows.groupby("site").indices.values():
        if strata:
            found = scores[among].argsort().argsort() * strata // len(among)
        else:
            found = reference.nearest(
                scores[among], rows.treated.to_numpy()[among], ratio, 0.2 * scores.std()
            )
        sets[among] = np.where(found < 0, -1, among[0] + found)
    rows = rows.assign(set=sets)[sets >= 0]
    share = rows.groupby("set").treated.transform("mean")
    rows = rows.assign(share=share)[share.between(0, 1, inclusive="neither")]
    weights = (1 if strata else rows.share) / rows.share.where(rows.treated, 1 - rows.share)
    return rows.assign(
        weight_in_set=weights, counts=rows.treated | bool(strata), unit=rows.index if strata else rows.set
    )


def difference(rows, outcome, truth, is_stratified):
    given = (rows[name].to_numpy() for name in ("treated", outcome, "weight_in_set", "unit"))
    found = reference.weighted_difference(*given, rows.set.to_numpy() if is_stratified else None)
    return rows[truth][rows.counts].mean(), *found


def stays(rows, **matching):
    rows, is_stratified = in_sets(rows, COVARIATES, **matching), "strata" in matching
    return {
        "effect": difference(rows, "stay", "on_stay", is_stratified),
        "subgroups.frail": difference(rows[rows.frail], "stay", "on_stay", is_stratified),
    }


def deaths(rows, **matching):
    rows = in_sets(rows, COVARIATES, **matching)
    accrued = np.outer(rows.hazard[rows.counts], np.linspace(0, HORIZON, 74))
    curves = [1 - np.exp(-accrued * each).mean(axis=0) for each in (1, _HAZARD_RATIO)]
    given = (rows[name].to_numpy() for name in ("treated", "days", "died", "weight_in_set", "unit"))
    # Censoring is alike for all, so one Kaplan-Meier curve of it weights the events.
    lost = np.bincount(rows.days.astype(int), ~rows.died)
    followed = np.append(1, np.cumprod(1 - lost / np.bincount(rows.days.astype(int))[::-1].cumsum()[::-1]))
    rows = rows.assign(
        risk=rows.died / followed[rows.days.astype(int)], on_risk=curves[1][-1] - curves[0][-1]
    )
    return {
        "effect": difference(rows, "risk", "on_risk", "strata" in matching),
        "estimands.hazard_ratio": (reference.true_log_hazard_ratio(*curves), *reference.cox(*given)),
    }


def values(rows, covariates, truth, **matching):
    """For the OMOP hospitals of `measures`. Those who were not tested are weighted for."""
    rows = in_sets(rows, covariates, **matching)
    terms, is_seen = reference.columns(rows, [*covariates, "treated"]), rows.value.notna()
    rows = rows.assign(
        weight_in_set=rows.weight_in_set / expit(reference.log_odds(terms, is_seen)), truth=truth
    )
    return {"effect": difference(rows[is_seen], "value", "truth", "strata" in matching)}
