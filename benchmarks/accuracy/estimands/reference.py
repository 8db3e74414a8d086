"""A pooled analysis: inverse weights from models of the right form, and robust standard errors."""

import numpy as np
import pandas as pd
from sklearn.linear_model import LogisticRegression, PoissonRegressor

from benchmarks.accuracy.estimands.worlds import follow_up_of, log_hazard_ratio, parts_of

_STEPS = 50
_SIGNS = np.array([-1, 1])


def pooled(world, rows):
    """Each figure's estimate and standard error. Ratios are logs."""
    terms = pd.get_dummies(rows._site, prefix="site", dtype=float)
    terms["age"] = (rows.age - 65) / 10
    terms["kidney"] = np.log(rows.creatinine)
    terms["diabetes"] = rows.diabetes
    terms["platelets"] = np.abs(rows.platelets - 250) / 50
    model = LogisticRegression(C=100, solver="newton-cholesky").fit(terms, rows.treated)
    propensity = model.predict_proba(terms)[:, 1]
    weights = world.tilt(propensity) / np.where(rows.treated, propensity, 1 - propensity)
    rows = rows.assign(weight=weights, excess=_excess_censoring(world, rows, terms))
    return {
        (part, name): figure
        for part, (outcome, among) in parts_of(rows).items()
        for name, figure in _figures(among, *follow_up_of(world, among, outcome)).items()
    }


def _excess_censoring(world, rows, terms):
    """Each row's hazard of censoring less its arm's, which gives stabilised weights."""
    excess = np.zeros(len(rows))
    if not (world.on_treatment or world.short):
        return excess
    lived, had_event = follow_up_of(world, rows, "stroke")
    censored = ~had_event & (lived < 1)
    for arm in (0, 1):
        own = rows.treated.to_numpy() == arm
        model = PoissonRegressor(alpha=1e-6, solver="newton-cholesky")
        model.fit(terms[own], censored[own] / lived[own], sample_weight=lived[own])
        excess[own] = model.predict(terms[own]) - censored[own].sum() / lived[own].sum()
    return excess


def _figures(rows, lived, had_event):
    arm = rows.treated.to_numpy()
    steps = np.arange(_STEPS)
    weights = rows.weight.to_numpy()[:, None] * np.exp(np.outer(rows.excess, (steps + 0.5) / _STEPS))
    time = weights * np.clip(lived[:, None] * _STEPS - steps, 0, 1)
    struck = weights * (had_event[:, None] & (np.ceil(lived[:, None] * _STEPS) == steps + 1))
    at_risk = np.array([time[arm == each].sum(0) for each in (0, 1)])
    events = np.array([struck[arm == each].sum(0) for each in (0, 1)])

    hazards = events / at_risk
    risks = 1 - np.exp(-hazards.sum(1))
    on_risk = ((struck - time * hazards[arm]) / at_risk[arm]).sum(1) * (1 - risks[arm])

    alive = np.exp(hazards / 2 - hazards.cumsum(1))
    rates = risks / alive.sum(1)
    later = 1 - (alive.cumsum(1) - alive / 2) / alive.sum(1)[:, None]
    slopes = ((1 - risks) / risks)[:, None] + later
    on_rate = ((struck - time * hazards[arm]) * (slopes / at_risk)[arm]).sum(1)

    log_ratio = log_hazard_ratio(events, at_risk)
    raised = at_risk * np.exp([[0], [log_ratio]])
    share = raised[1] / raised.sum(0)
    expected = time * np.exp(log_ratio * arm)[:, None] * events.sum(0) / raised.sum(0)
    on_ratio = ((arm[:, None] - share) * (struck - expected)).sum(1) / (events.sum(0) @ (share * (1 - share)))
    return {
        "risk difference": (_SIGNS @ risks, np.linalg.norm(on_risk)),
        "risk if treated": (risks[1], np.linalg.norm(on_risk[arm == 1])),
        "risk ratio": (_SIGNS @ np.log(risks), np.linalg.norm(on_risk / risks[arm])),
        "hazard ratio": (log_ratio, np.linalg.norm(on_ratio)),
        "rate ratio": (_SIGNS @ np.log(rates), np.linalg.norm(on_rate)),
    }
