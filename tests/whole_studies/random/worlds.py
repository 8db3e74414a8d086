"""Sound studies drawn at random: the kind of outcome, the estimand, the follow-up and the network."""

from dataclasses import dataclass

import numpy as np
from scipy.special import expit, logit

from tests.worlds.hospitals import Hospitals

OUTCOMES = ("main", "secondary", "control")
SUBGROUPS = {"flagged": "flag = 1", "sick": "severity > 0"}
CLUSTER_SPREAD = 0.25
_ROWS_IN_CLUSTER = 25
_FIRST_SUPPLY = 30  # days

SHAPES = {
    "steady": lambda days, horizon: 0.25 * days / horizon,
    "rare": lambda days, horizon: 0.025 * days / horizon,
    "rising": lambda days, horizon: 0.4 * (days / horizon) ** 2,
    "early": lambda days, horizon: 0.15 * (1 - np.exp(-days / 15)) + 0.03 * days / horizon,
    "nearly all": lambda days, horizon: np.minimum(days / 8, 30) ** 1.5 + 1e-6 * days,
}
"""A usual untreated patient's cumulative hazard."""


@dataclass(frozen=True)
class World:
    seed: int = 0
    kind: str = "survival"
    estimand: str = "ate"
    sizes: tuple[int, ...] = (6000, 3000, 1000)
    treated: float = 0.45
    ratios: tuple[float, ...] = (0.7, 1.4, 1.0)  # what the drug does to each of the outcomes
    shapes: tuple[str, ...] = ("steady",) * 3
    horizon: int = 365
    loss: str = "light"
    deaths: tuple[float, float] = (0.0, 0.0)  # each arm's hazard over the horizon
    landmark: int = 0
    has_blanks: bool = False  # in the secondary outcome
    has_clusters: bool = False
    has_late_site: bool = False

    @classmethod
    def drawn(cls, seed):
        rng = np.random.default_rng([seed, 0])

        def one_of(*choices):
            return choices[rng.integers(len(choices))]

        kind = one_of("binary", "continuous", *["survival"] * 4)
        shares = np.geomspace(5, 1, one_of(1, 3, 3, 8))
        shapes = one_of(*SHAPES), one_of(*SHAPES), one_of("steady", "early")
        horizon = one_of(90, 365, 1825)
        landmark = 3 if "nearly all" in shapes else 14
        return cls(
            seed,
            kind,
            estimand=one_of("ate", "ate", "att", "overlap"),
            sizes=tuple((one_of(2000, 6000, 20_000) * shares / shares.sum()).astype(int).tolist()),
            treated=one_of(0.45, 0.45, 0.2, 0.05),
            ratios=(one_of(0.7, 1.0, 1.5), one_of(0.7, 1.0, 1.5), 1.0),
            shapes=shapes,
            horizon=horizon,
            loss=one_of("light", "of the sick", "after one supply", "staggered"),
            deaths=one_of((0.0, 0.0), (0.0, 0.0), (0.2, 0.2), (0.4, 0.2)),
            landmark=one_of(0, 0, 0, landmark) * (kind == "survival"),
            has_blanks=one_of(False, False, False, True),
            has_clusters=one_of(False, False, False, False, True),
            has_late_site=one_of(False, False, False, True) and len(shares) > 1,
        )

    def study(self):
        study = {
            "treatment": "treated",
            "outcome": "main",
            "outcome_type": self.kind,
            "estimand": self.estimand,
            "covariates": ["severity", "flag"],
            "subgroups": SUBGROUPS,
            "secondary_outcomes": ["secondary"],
            "negative_controls": ["control"],
        }
        study |= {"cluster": "practice"} if self.has_clusters else {}
        if self.kind != "survival":
            return study
        times = {name: f"to_{name}" for name in OUTCOMES[1:]}
        follow_up = {"time": "to_main", "horizon": self.horizon, "times": times}
        follow_up |= {"competing": "died"} if any(self.deaths) else {}
        follow_up |= {"landmark": self.landmark, "treatment_time": "to_dose"} if self.landmark else {}
        return study | {"follow_up": follow_up}

    def propensity(self, severity, flag, site):
        return expit(logit(self.treated) + 0.7 * severity + 0.3 * flag + 0.3 * np.cos(2 * site) - 0.3)

    def frailty(self, severity, flag, site, of_cluster):
        """The log of a patient's hazards, over a usual one's."""
        return 0.5 * severity + 0.3 * flag + 0.15 * np.sin(2 * site) + of_cluster * self.has_clusters

    def mean(self, outcome, frailty, treated):
        """Of an outcome that has no time."""
        level = frailty + np.log(self.ratios[outcome]) * treated
        if self.is_continuous(outcome):
            return 10 + level + 0.2 * frailty * treated
        return expit(level + {"rare": -3.6, "nearly all": 2.0}.get(self.shapes[outcome], -1.4))

    def hazard(self, outcome, days, treated):
        """A usual patient's cumulative one. The drug acts from the landmark on."""
        accrued, before = (SHAPES[self.shapes[outcome]](each, self.horizon) for each in (days, self.landmark))
        return accrued + (self.ratios[outcome] ** treated - 1) * np.maximum(accrued - before, 0.0)

    def dying(self, days, treated):
        return (self.deaths[treated] + 1e-12) * np.maximum(days - self.landmark, 1e-9 * days) / self.horizon

    def days(self):
        return np.union1d(np.geomspace(0.05, self.horizon + 1, 300), [0, self.landmark, self.horizon])

    def lost(self, rng, severity, treated):
        """The last day on which each patient would be seen."""
        period = self.horizon - self.landmark
        stops = rng.random(len(treated)) < expit(0.4 * severity + np.where(treated, 0.4, -2.2))
        days = {
            "light": rng.exponential(5 * period, len(treated)),
            "of the sick": rng.exponential(period / np.exp(0.5 * severity + 0.5 * treated - 0.8)),
            "after one supply": np.where(stops, _FIRST_SUPPLY, np.inf),
            "staggered": rng.uniform(0, period * np.where(treated, 1.3, 3)),
        }
        return self.landmark + np.ceil(np.minimum(days[self.loss], period + 1))

    def hospitals(self):
        rng = np.random.default_rng([self.seed, 1])
        return Hospitals({f"site_{at}": self._site(rng, at, rows) for at, rows in enumerate(self.sizes)})

    def run(self, **options):
        return self.hospitals().run(self.study(), late=["site_1"] * self.has_late_site, **options)

    def _site(self, rng, site, rows):
        severity, flag = rng.normal(size=rows), 1 * (rng.random(rows) < 0.3)
        treated = rng.random(rows) < self.propensity(severity, flag, site)
        practice = np.arange(rows) // _ROWS_IN_CLUSTER
        frailty = self.frailty(severity, flag, site, rng.normal(0, CLUSTER_SPREAD, rows)[practice])
        columns = {"severity": severity, "flag": flag, "treated": treated, "practice": practice}
        if self.kind == "survival":
            columns |= self._timed(rng, frailty, treated, self.lost(rng, severity, treated))
        else:
            for at, name in enumerate(OUTCOMES):
                mean = self.mean(at, frailty, treated)
                columns[name] = rng.normal(mean) if self.is_continuous(at) else rng.random(rows) < mean
        if self.has_blanks:
            is_blank = rng.random(rows) < expit(-1.2 - 0.6 * severity + 0.5 * treated)
            for name in columns.keys() & {"secondary", "to_secondary"}:
                columns[name] = np.where(is_blank, np.nan, columns[name])
        return columns

    def _timed(self, rng, frailty, treated, lost):
        days = self.days()

        def draw(by_arm):
            due = rng.exponential(np.exp(-frailty))
            control, on_drug = (np.interp(due, accrued, days, right=np.inf) for accrued in by_arm)
            return np.where(treated, on_drug, control)

        death = draw(self.dying(days, arm) for arm in (0, 1))
        end = np.minimum(lost, death)
        columns = {"died": death <= lost, "to_dose": np.where(treated, 1.0, np.nan)}
        for at, name in enumerate(OUTCOMES):
            day = draw([self.hazard(at, days, arm) for arm in (0, 1)])
            columns |= {name: day <= end, f"to_{name}": np.ceil(np.minimum(day, end))}
        return columns

    def is_continuous(self, outcome):
        return self.kind == "continuous" and OUTCOMES[outcome] != "control"
