"""Sound hospitals whose patients differ, as a children's or a women's do."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from fedeffect.exact.maths import Floats, expit


@dataclass(frozen=True)
class Mix:
    age: tuple[float, float] = (65, 14)
    male: float = 0.5
    ageing: float = 0.7  # the log odds of death for each standard deviation of the site's own ages
    logit: float = -2.0
    years: float = 10.0  # of records
    injury: float = 1.0
    rows: int = 3000


MIXES = {
    "general": Mix(),
    "children's": Mix(age=(7, 5), ageing=-0.7, logit=-3),
    "maternity": Mix(age=(30, 5.5), male=0, ageing=0.2, logit=-3),
    "women's": Mix(male=0),
    "veterans'": Mix(age=(70, 10), male=1),
    "geriatric": Mix(age=(85, 5), logit=-1),
    "trauma": Mix(age=(38, 16), male=0.75, injury=2.0),
    "newly joined": Mix(years=1),
    "cottage": Mix(rows=150),
}
STUDIES: dict[str, dict[str, Any]] = {
    "plain": {},
    "age alone": {"covariates": ["age"]},
    "adults": {"cohort": "age >= 18"},
    "under 40": {"cohort": "age < 40"},
    "women": {"cohort": "male = 0"},
    "subgroups": {"subgroups": {"old": "age >= 65", "heavy": "weight > 90"}},
    "injury score": {"covariates": ["age", "score", "worst"]},
    "days at home": {"outcome": "at_home", "outcome_type": "continuous"},
    "survival": {
        "outcome": "event",
        "outcome_type": "survival",
        "follow_up": {"time": "days", "horizon": 90},
    },
}


def hospital(mix: Mix, seed: list[int]) -> dict[str, Floats]:
    random, rows = np.random.default_rng(seed), mix.rows
    standard, male = random.normal(0, 1, rows), 1.0 * (random.random(rows) < mix.male)
    age = np.rint(np.clip(mix.age[0] + mix.age[1] * standard, 0, 104))
    grades = np.minimum(random.poisson(0.6 * mix.injury, (rows, 6)), 5)
    worst = grades.max(1)
    risk = mix.ageing * standard + 0.6 * (male - mix.male) + 0.5 * (worst - worst.mean())
    treated = 1.0 * (random.random(rows) < expit(0.6 * risk))
    died = random.random(rows) < expit(mix.logit + risk - 0.3 * treated)
    event, ended = random.exponential(5000 * np.exp(-0.3 * risk)), random.uniform(0, 365 * mix.years, rows)
    return {
        "age": age,
        "male": male,
        "weight": np.rint(np.minimum(4 + 3.6 * age, 70 + 12 * male) * random.lognormal(0, 0.18, rows)),
        "score": 1.0 * (np.sort(grades)[:, -3:] ** 2).sum(1),
        "worst": 1.0 * worst,
        "treated": treated,
        "died": 1.0 * died,
        "at_home": ~died * (90 - np.ceil(random.lognormal(1.8, 0.6, rows)).clip(1, 89)),
        "days": np.ceil(np.minimum(event, ended)),
        "event": 1.0 * (event <= ended),
    }
