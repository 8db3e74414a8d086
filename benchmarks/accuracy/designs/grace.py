"""Hospitals that start a drug over the days of a stay, sooner if shock sets in or lactate rises."""

from functools import cache, partial
from typing import NamedTuple

import numpy as np
import pandas as pd
from scipy.special import expit

from benchmarks.accuracy.designs import reference, tables

HORIZON = 30
ADJUSTED = ["age", *map(str, tables.CODES)]
_CENSORED, _EVENT, _DEATH = range(3)


class Care(NamedTuple):
    sizes: tuple[int, ...] = (4000, 2500, 1200, 300)
    days: int = 2
    ratio: float = 0.6  # of the event's hazards, once the drug is started
    at_home: float = -0.7  # added to the log odds of starting after discharge
    daily_loss: float = 0.003
    starts_first: float = 0.0  # the share of patients whose days' events come after their starts
    acts_at_once: bool = True  # on those events
    answering: float = 0.0  # the chance that an event brings a start on its own day
    is_scanned: bool = False  # whether another record comes with each event
    keenness: float = 0.0  # added to the log odds of starting


CARE = {
    "grace": Care(),
    "grace-null": Care(ratio=1.0),
    "grace-same-day": Care(starts_first=1.0),
    "grace-same-day-null": Care(starts_first=1.0, ratio=1.0),
    "grace-same-day-harm": Care(starts_first=1.0, ratio=1.6),
    "grace-scanned": Care(starts_first=1.0, ratio=1.6, is_scanned=True),
    "grace-next-day": Care(starts_first=1.0, acts_at_once=False),
    "grace-week": Care(days=6),
    "grace-weeks": Care(days=20, keenness=-2.8, at_home=0.0),
    "grace-small": Care(sizes=(150,) * 12 + (60,) * 5),
    "grace-large": Care(sizes=(40_000, 25_000, 12_000)),
    "grace-lost": Care(daily_loss=0.03),
    "grace-home": Care(at_home=-30.0),
    "grace-mixed": Care(starts_first=0.5, acts_at_once=False, ratio=0.5),
    # These played no part in choosing the method.
    "grace-mixed-harm": Care(starts_first=0.7, ratio=1.4, days=3, daily_loss=0.01),
    "grace-day": Care(sizes=(2500, 2000, 900, 400), days=1, ratio=0.7, starts_first=1.0, daily_loss=0.02),
    "grace-lost-week": Care(sizes=(3500, 3000, 500), days=4, ratio=0.5, at_home=0.0, daily_loss=0.04),
}


def study(care=CARE["grace"]):
    admission = {"include": [tables.ADMISSION], "gap_days": 0}
    return {
        "outcome": "clot",
        "secondary_outcomes": ["death"],
        "subgroups": {"old": "age >= 65"},
        "concepts": {
            "admission": admission,
            "heparin": [tables.TARGET],
            "clot": [tables.EVENT],
            "death": {"death": True},
        },
        "entry": {"event": "admission", "treatment": "heparin", "grace_days": care.days},
        "follow_up": {"horizon": HORIZON},
    }


def _lived(draw, size, care, keenness, strategy=None):
    """Each patient's course, with no loss to follow-up. A strategy is 0 or 1, and None is usual care."""
    age, codes = draw.integers(40, 90, size), draw.random((20, size)) < 0.2
    frailty = (age - 65) / 40 + np.linspace(0.5, 0.0, 20) @ (codes - 0.2)
    lactate = 0.4 * frailty + np.cumsum(draw.normal(0, 0.4, (care.days + 1, size)), axis=0)
    shock, stay = (draw.geometric(expit(each)) - 1 for each in (-2.5 + frailty, -1.5 - frailty))
    start, event, death = np.full((3, size), 999)
    starts_first = (np.arange(size) % 10) < 10 * care.starts_first
    for day in range(HORIZON + 1):
        known = min(max(day - 1, 0), care.days - 1)
        risk = 0.5 * frailty + 0.8 * (shock <= known) + 0.3 * lactate[known]
        lots, early = draw.random((4, size)), 1 + 3 * (day <= 3)
        odds = (
            keenness
            + care.keenness
            - 0.6
            - 0.15 * min(day, 3)
            + risk
            + care.at_home * (stay < day)
            + 2 * (event < day)
        )
        starts = lots[2] < expit(odds - 0.3 * (care.days > 2) * (1 + (day > 0)))
        if strategy is not None:
            starts = (starts | (day == care.days)) & bool(strategy)
        starts &= (start > day) & (death > day) & (day <= care.days)
        death[(death > day) & (lots[0] < 0.001 * early * np.exp(risk))] = day
        is_on_drug = (start < day) | (starts & starts_first & care.acts_at_once)
        hazard = 0.003 * early * np.exp(risk) * np.where(is_on_drug, care.ratio, 1.0)
        event[(event > day) & (death > day) & (lots[1] < hazard)] = day
        start[starts & (starts_first | ((death > day) & (event != day)))] = day
        start[(start > day) & (event == day) & (lots[3] < care.answering * (strategy is None))] = day
    rows = pd.DataFrame(dict(zip(ADJUSTED, [age, *codes], strict=True)))
    rows = rows.assign(shock=shock, stay=stay, start=start, event=event, death=death, lag=1 - starts_first)
    return rows.assign(**{f"lactate_{day}": each for day, each in enumerate(lactate[:-1])})


def _keenness(size):
    return 0.3 * np.sin(size)


def hospital(draw, size, care=CARE["grace"]):
    rows = _lived(draw, size, care, _keenness(size))
    rows["lost"] = draw.geometric(care.daily_loss, size)
    seen = np.minimum(rows.lost, rows.death).to_numpy()
    made, everyone = tables.Hospital(draw, size), np.ones(size, bool)
    made.people(rows.age.to_numpy(), seen, (rows.death <= rows.lost).to_numpy() & (seen <= HORIZON))
    made.records(tables.ADMISSION, everyone, 0, np.minimum(rows.stay, seen))
    for concept, days in {
        tables.TARGET: rows.start,
        tables.EVENT: rows.event,
        tables.SHOCK: rows.shock,
        **({tables.SCAN: rows.event} if care.is_scanned else {}),
    }.items():
        is_seen = days.to_numpy() <= np.minimum(seen, HORIZON)
        made.records(concept, is_seen, *[days] * (1 + (concept == tables.TARGET)))
    for day in range(care.days):
        made.records(tables.LACTATE, day <= seen, day, 3 + rows[f"lactate_{day}"].to_numpy(), tables.UNIT)
    for concept in tables.CODES:
        made.records(concept, rows[str(concept)].to_numpy(), -draw.integers(1, 365, size))
    return made, rows


@cache
def truths(care):
    """By the kind of patient and of ending: each strategy's risk by each day, from the eve of day 1."""
    found = {}
    for strategy in (0, 1):
        draw, scale = np.random.default_rng(0), 600_000 / sum(care.sizes)
        rows = pd.concat(_lived(draw, int(scale * n), care, _keenness(n), strategy) for n in care.sizes)
        for name, days in {
            "clot": rows.event,
            "death": rows.death,
            "old": rows.event[rows.age >= 65],
        }.items():
            found.setdefault(name, []).append(
                np.bincount(days.clip(lower=1)).cumsum()[: HORIZON + 1] / len(days)
            )
        either = np.minimum(rows.event, rows.death).clip(lower=1)
        found.setdefault("either", []).append(np.bincount(either).cumsum()[: HORIZON + 1] / len(rows))
    return {name: np.array(each) for name, each in found.items()}


def cloned(rows, care):
    """The clones' weights, (arms, days, rows), and the logistic model's scores.

    It is told, for each patient, whether a day's starts or its events come first.
    """
    lag = rows.lag.to_numpy()
    ended = np.minimum(np.minimum(rows.event, rows.death) + 1 - lag, rows.lost + 1).to_numpy()
    start = np.where(rows.start < ended, rows.start, 999)
    days = np.arange(care.days + 1)
    day, who = np.nonzero((days[:, None] < ended) & (days[:, None] <= start))
    known, each = (day - 1).clip(0), rows.iloc[who]
    lactate = rows[[f"lactate_{at}" for at in days[:-1]]].to_numpy()[who, known]
    varying = [day[:, None] == days[1:], each.shock <= known, each.stay < day, lactate]
    terms, starts = np.column_stack([reference.columns(each, ADJUSTED), *varying]), start[who] == day
    chance = expit(reference.log_odds(terms, starts))
    factors = np.ones((2, HORIZON + 1, len(rows)))
    factors[0, day + lag[who], who] = ~starts / (1 - chance)
    factors[1, day + lag[who], who] = np.where(day == care.days, starts / chance, 1.0)
    scores = np.array([np.bincount(who, term * (starts - chance), len(rows)) for term in terms.T])
    return factors.cumprod(axis=1), scores.T


def difference(rows, weights, scores, event, among=True):
    """Its error allows for the weights' having been fitted, as a bootstrap would."""
    times = np.minimum(np.minimum(event, rows.death), rows.lost).to_numpy()
    endings = np.select([event == times, rows.death == times], [_EVENT, _DEATH], _CENSORED)
    (control, lower), (treated, upper) = (reference.incidence(times, endings, w * among) for w in weights)
    influences = upper - lower
    return treated - control, np.linalg.norm(influences - scores @ np.linalg.lstsq(scores, influences)[0])


def hazard_ratio(rows, weights, care):
    """Each day's risk set stands for those who were lost too, as the truth's does."""
    times = np.minimum(np.minimum(rows.event, rows.death), rows.lost).to_numpy().clip(max=HORIZON)
    arms, who = np.nonzero(weights[:, -1])
    events = rows.event.to_numpy() == times
    days = times[who].clip(1)
    restored = (1 - care.daily_loss) ** (1.0 - np.unique(days))
    return reference.cox(arms == 1, days, events[who], weights[arms, -1, who], who, restored)


def risks(rows, care=CARE["grace"]):
    """By figure: the truth, and the reference's estimate and error."""
    truth, (weights, scores) = truths(care), cloned(rows, care)
    gaps = {name: each[1, -1] - each[0, -1] for name, each in truth.items()}
    old = (rows.age >= 65).to_numpy()
    return {
        "effect": (gaps["clot"], *difference(rows, weights, scores, rows.event)),
        "estimands.hazard_ratio": (
            reference.true_log_hazard_ratio(*truth["clot"], ended=truth["either"]),
            *hazard_ratio(rows, weights, care),
        ),
        "secondary_outcomes.death.effect": (gaps["death"], *difference(rows, weights, scores, rows.death)),
        "subgroups.old": (gaps["old"], *difference(rows, weights, scores, rows.event, old)),
    }


def world(like, care):
    return like._replace(
        study=study(care),
        sizes=care.sizes,
        hospital=partial(hospital, care=care),
        reference=partial(risks, care=care),
    )
