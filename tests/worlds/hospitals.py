"""Hospitals that differ in patients and habits, with known effects on several outcomes."""

from dataclasses import dataclass

import numpy as np
from scipy.special import expit, logit

from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

HORIZON = 365
BINARY = {
    "treatment": "treated",
    "outcome": "ill",
    "outcome_type": "binary",
    "covariates": ["age", "creatinine", "diabetes"],
    "estimand": "ate",
}
SURVIVAL = BINARY | {"outcome": "stroke", "outcome_type": "survival"}
SURVIVAL["follow_up"] = {"time": "days_to_stroke", "horizon": HORIZON}


@dataclass
class Hospitals:
    columns: dict  # by site. Names that begin with an underscore are the truth, and no site has them

    def pooled(self, name):
        return np.concatenate([columns[name] for columns in self.columns.values()])

    def truth(self, name, estimand="ate", among=1):
        chance = self.pooled("_propensity")
        weights = {"ate": np.ones_like(chance), "att": chance, "overlap": chance * (1 - chance)}[estimand]
        return np.average(self.pooled(f"_{name}"), weights=weights * among)

    def tables(self):
        return {
            site: MemoryTable.of({name: values for name, values in columns.items() if name[0] != "_"})
            for site, columns in self.columns.items()
        }

    def run(self, study, **options):
        return run_study(parse_study(study).question(), self.tables(), **options)


def hospitals(seed, sizes, treated=0.45, risk=0.2, odds_ratio=0.6, hazard_ratio=0.6, ageing=5.0):
    """The drug lowers the odds of being `ill` and the hazard of a `stroke`, and doubles the hazard of a
    `bleed`.

    It does nothing to a `sprain`. Sicker patients get it more, and have more of everything.
    """
    rng = np.random.default_rng(seed)
    columns = {}
    for site, rows in enumerate(sizes):
        age = np.rint(rng.normal(65 + ageing * rng.normal(), 12, rows))
        creatinine = rng.lognormal(0, 0.35, rows).round(2)
        diabetes = rng.random(rows) < 0.25
        severity = (age - 65) / 25 + np.log(creatinine) + 0.5 * diabetes
        chance = expit(logit(treated) + 0.9 * severity + rng.normal(0, 0.3))
        is_treated = rng.random(rows) < chance
        risks = expit(logit(risk) + 0.7 * severity + np.log([[1.0], [odds_ratio]]))
        lost = rng.exponential(3 * HORIZON, rows)
        own = {"age": age, "creatinine": creatinine, "diabetes": diabetes, "treated": is_treated}
        own |= {"ill": rng.random(rows) < np.where(is_treated, risks[1], risks[0])}
        own |= {"_propensity": chance, "_ill": risks[1] - risks[0]}
        for name, ratio in (("stroke", hazard_ratio), ("bleed", 2.0), ("sprain", 1.0)):
            hazard = risk * np.exp(0.5 * severity)
            day = rng.exponential(HORIZON / (hazard * ratio**is_treated))
            own |= {name: day < lost, f"days_to_{name}": np.ceil(np.minimum(day, lost))}
            own |= {
                f"{name}_in_a_year": day <= HORIZON,
                f"_{name}": np.exp(-hazard) - np.exp(-hazard * ratio),
            }
        columns[f"site_{site:02}"] = own
    return Hospitals(columns)


def errors(interval, truth):
    """How far the estimate is from the truth, in the standard errors that its interval implies."""
    return abs(interval.estimate - truth) / ((interval.high - interval.low) / 3.92)


def width(interval):
    return interval.high - interval.low
