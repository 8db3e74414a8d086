"""The true value of each of a world's figures, from both potential outcomes of every kind of patient."""

from dataclasses import dataclass

import numpy as np
from scipy.optimize import brentq

from tests.whole_studies.random.worlds import CLUSTER_SPREAD, OUTCOMES, World

_ARMS = np.array([[0], [1]])


@dataclass(frozen=True)
class _Kinds:
    """A grid of patients, with the share of the cohort that each stands for."""

    world: World
    shares: np.ndarray
    propensity: np.ndarray
    frailty: np.ndarray
    subgroups: dict

    @classmethod
    def of(cls, world):
        nodes, weights = np.polynomial.hermite_e.hermegauss(3)
        axes = np.arange(-4.9, 5, 0.2), [0, 1], range(len(world.sizes)), range(len(nodes))
        severity, flag, site, cluster = (each.ravel() for each in np.meshgrid(*axes))
        shares = (
            np.exp(-(severity**2) / 2) * (0.7 - 0.4 * flag) * np.take(world.sizes, site) * weights[cluster]
        )
        frailty = world.frailty(severity, flag, site, CLUSTER_SPREAD * nodes[cluster])
        subgroups = {"flagged": flag == 1, "sick": severity > 0}
        return cls(world, shares, world.propensity(severity, flag, site), frailty, subgroups)

    def figures(self, outcome, among=True, estimand=None):
        world, chance = self.world, self.propensity
        tilt = {"ate": 1.0, "att": chance, "overlap": chance * (1 - chance)}[estimand or world.estimand]
        by_landmark = sum(world.hazard(each, world.landmark, 0) for each in {0, outcome})
        weights = self.shares * tilt * among * np.exp(-by_landmark * np.exp(self.frailty))
        weights = weights / weights.sum()
        if world.kind == "survival":
            return self._timed(outcome, weights)
        return _of_arms(*world.mean(outcome, self.frailty, _ARMS) @ weights, not world.is_continuous(outcome))

    def _timed(self, outcome, weights):
        world = self.world
        days = np.unique(world.days().clip(world.landmark, world.horizon))
        steps = np.diff([[world.hazard(outcome, days, arm), world.dying(days, arm)] for arm in (0, 1)])
        accrued = np.pad(steps.sum(1).cumsum(1), ((0, 0), (1, 0)))
        free = np.exp(-accrued[..., None] * np.exp(self.frailty)) @ weights
        events = -np.diff(free) * steps[:, 0] / steps.sum(1)
        whole_days = np.arange(world.landmark, world.horizon + 1)
        risks = np.array([np.interp(whole_days, days, np.append(0, arm.cumsum())) for arm in events])
        time_free = np.array([np.interp(whole_days[:-1], days, arm).sum() for arm in free])
        followed = self._followed(days[1:])
        rates = risks[:, -1] / time_free
        found = _of_arms(*risks[:, -1]) | {
            "hazard ratio": _cox(events * followed, (free[:, 1:] + free[:, :-1]) * followed + 1e-300),
            "rate ratio": rates[1] / rates[0],
            "restricted mean": time_free[1] - time_free[0],
            "time lost": (risks[1] - risks[0])[:-1].sum(),
        }
        for point in range(1, 11):
            control, treated = risks[:, (len(whole_days) - 1) * point // 10]
            found |= {f"treated {point}": treated, f"difference {point}": treated - control}
        return found

    def _followed(self, days):
        """A usual patient's chance of not being lost by each day."""
        rng, draws = np.random.default_rng(0), 20_000
        lost = (self.world.lost(rng, np.zeros(draws), np.full(draws, arm)) for arm in (0, 1))
        return np.array([1 - np.sort(each).searchsorted(days) / draws for each in lost])


def _of_arms(control, treated, is_risk=True):
    found = {"control": control, "treated": treated, "effect": treated - control}
    if not is_risk:
        return found
    ratio = treated / control
    return found | {"risk ratio": ratio, "odds ratio": ratio * (1 - control + 1e-12) / (1 - treated + 1e-12)}


def _cox(events, at_risk):
    def score(ratio):
        return np.sum(events[1] - events.sum(0) * at_risk[1] * ratio / (at_risk[0] + at_risk[1] * ratio))

    return brentq(score, 0.01, 100)


def truths(world):
    """By the part of a result, and then by the figure."""
    kinds = _Kinds.of(world)
    found = {name: kinds.figures(at) for at, name in enumerate(OUTCOMES)}
    for estimand in ("att", "overlap"):
        found["main"][estimand] = kinds.figures(0, estimand=estimand)["effect"]
    for name, inside in kinds.subgroups.items():
        found[name] = kinds.figures(0, inside)
        found[name]["contrast"] = found[name]["effect"] - kinds.figures(0, ~inside)["effect"]
    return found
