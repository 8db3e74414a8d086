"""Every interval of a result, beside its truth."""

from typing import NamedTuple

import numpy as np

from tests.whole_studies.random.truths import truths


class Figure(NamedTuple):
    """A ratio's are logs. They are NaN if the result gives no interval."""

    part: str
    name: str
    truth: float
    estimate: float
    low: float
    high: float

    @property
    def errors(self):
        """How far the estimate is above the truth, in the standard errors that its interval has that way."""
        gap = self.estimate - self.truth
        reach = self.estimate - self.low if gap > 0 else self.high - self.estimate
        return 1.96 * gap / (reach + 1e-9)


def figures(world, estimate):
    known = truths(world)
    for part, intervals in _intervals(world, estimate).items():
        for name, interval in intervals.items():
            if name not in known[part]:
                continue
            ends = [getattr(interval, end, None) for end in ("estimate", "low", "high")]
            values = np.array([known[part][name], *ends], float)
            yield Figure(part, name, *(np.log(values) if name.endswith("ratio") else values).tolist())


def _intervals(world, estimate):
    ratios = estimate.estimands
    main = _of_measure(estimate.effect, estimate.arms, ratios)
    main |= {"att": ratios.treated, "overlap": ratios.overlap, "odds ratio": ratios.odds_ratio}
    if survival := estimate.survival:
        main |= {"restricted mean": survival.restricted_mean, "time lost": survival.time_lost}
        for at, point in enumerate(survival.curve[:-1], 1):
            main |= {f"treated {at}": point.treated, f"difference {at}": point.difference}
    secondary = estimate.secondary_outcomes["secondary"]
    ratio = "hazard ratio" if world.kind == "survival" else "risk ratio"
    control = {"effect": estimate.negative_controls["control"], ratio: estimate.calibration.ratios["control"]}
    found = {
        "main": main,
        "secondary": _of_measure(secondary.effect, secondary.arms, secondary),
        "control": control,
    }
    contrasts = {each.subgroup: each.difference for each in estimate.contrasts if each.against is None}
    for name, subgroup in estimate.subgroups.items():
        found[name] = _of_measure(subgroup, subgroup.arms, subgroup) | {"contrast": contrasts.get(name)}
    return found


def _of_measure(effect, arms, ratios):
    found = {
        "effect": effect,
        "control": arms and arms.control.outcome,
        "treated": arms and arms.treated.outcome,
    }
    return found | {f"{kind} ratio": getattr(ratios, f"{kind}_ratio") for kind in ("risk", "hazard", "rate")}
