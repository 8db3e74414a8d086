"""The main outcome of a survival study, in a form that is doubly robust to censoring as well.

Let G(t) be the chance of not being censored by t, M the censoring martingale, and Q(t) the chance of the
event by the horizon for a patient still followed at t. The event's indicator Y is replaced by

    Y* = 1{not censored} Y / G(T-) + integral of Q(t) dM(t) / G(t),

whose mean is Y's if either G or Q is right. Q comes from the shared models alone, with hazards that are
constant on the network's time scale, less its change of case mix. So it is as good at a site of ten patients
as at one of a million. G is the site's own, since each has its own reasons for losing patients.
"""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from fedeffect.cohort.rows import Block, Cohort, Ending
from fedeffect.exact.maths import Floats, exp, floats, total
from fedeffect.learner.interface import SiteFit
from fedeffect.messages.learner.stages.problem import EVENT
from fedeffect.messages.score.plan import FINE_EDGES
from fedeffect.scoring.score import hazards
from fedeffect.scoring.score.hazards import CELLS, Hazard
from fedeffect.scoring.totals.measures import Modelled

_FIT_ROWS = 1 << 15
"""Of each arm. The score is doubly robust, so the errors of this fit enter only as a product."""
_MOST_WEIGHT = 20.0
"""For not being censored. Beyond it, the shared models stand in for the patients who were."""
_MOST_HAZARD = 10.0
_EDGE_CELLS = np.rint(floats(FINE_EDGES) * CELLS).astype(np.intp)
_FEW_AT_RISK = 10.0  # so many usual patients steady the mean hazard of those at risk
_CENSORED, _EVENT = 0, 1  # their places among the `_log_hazards`


def _log_hazards(means: Mapping[str, Floats]) -> Floats:
    """(causes, arms, rows), for censoring, the event and any competing one. The log of exposure follows."""
    rates = np.stack([means[name] for name in ("censored", EVENT, "competing") if name in means])
    leaving = np.maximum(total(rates, 0), 1e-6)
    lived = (1 - exp(-leaving)) / leaving
    return hazards.implied_log_hazards(rates * lived, lived)


@dataclass(frozen=True)
class Censoring:
    """A site's Cox model of censoring in each arm."""

    arms: tuple[Hazard, Hazard]
    case_mix: Floats
    """In each interval, the mean hazard of the event that the models give to those who are still at risk."""

    @classmethod
    def fit(cls, cohort: Cohort, models: SiteFit) -> "Censoring":
        """From each arm's leading rows, which are a random sample."""
        samples: tuple[list[Floats], list[Floats]] = ([], [])
        at_risk = np.zeros((2, len(FINE_EDGES) - 1))
        for start in range(0, min(cohort.rows, 8 * _FIT_ROWS), _FIT_ROWS):
            block = cohort.block(start, start + _FIT_ROWS, ())
            indices = _log_hazards(models.predict(cohort.read(start, start + _FIT_ROWS)).means)
            last = hazards.last_at_risk_of_censoring(
                hazards.cells_of(block.outcome, block.known), block.ending
            )
            at_risk += _at_risk(block, exp(indices[_EVENT]))
            for arm, sample in enumerate(samples):
                columns = np.vstack([last, block.ending == Ending.CENSORED, indices[:, arm]])
                sample.append(columns[:, block.treated == arm])
            if all(sum(part.shape[1] for part in sample) >= _FIT_ROWS // 2 for sample in samples):
                break
        control, treated = (np.hstack(sample)[:, :_FIT_ROWS] for sample in samples)
        rows, expected = at_risk
        usual = total(expected) / max(float(total(rows)), 1e-9) + 1e-9
        case_mix = (expected + _FEW_AT_RISK * usual) / (rows + _FEW_AT_RISK)
        return cls((_fit_arm(control), _fit_arm(treated)), case_mix)

    def scores(
        self, block: Block, means: Mapping[str, Floats], time_scale: Floats
    ) -> tuple[Modelled, Floats]:
        """The main outcome, and each row's `WeightedRows.retention`."""
        time_scale = self._for_one_patient(time_scale)
        indices = _log_hazards(means)
        cells = hazards.cells_of(block.outcome, block.known)
        endured, excess = self._cumulative(block, indices, cells)
        inverse = np.minimum(exp(np.minimum(endured, _MOST_HAZARD)), _MOST_WEIGHT)
        # 1 / G grows while a patient is at risk. At censoring, the martingale's jump cancels all of it.
        standing = inverse * ((block.ending != Ending.CENSORED) | (_EDGE_CELLS[:, None] < cells))

        hazards_by_cause = exp(indices[:-1]) / _stretch(total(exp(indices[:-1]), 0), time_scale)
        event = hazards_by_cause[1]
        leaving = total(hazards_by_cause[1:], 0)
        risks = _risk_ahead(event, leaving, 1.0)
        own_event = np.where(block.treated, event[1], event[0])
        own_leaving = np.where(block.treated, leaving[1], leaving[0])
        own_risk = np.where(block.treated, risks[1], risks[0])
        time_left = 1 - (time_scale[:-1] + time_scale[1:]) / 2
        ahead = _risk_ahead(own_event, own_leaving, time_left[:, None])
        imputed = own_risk * (1 - standing[0]) + total(ahead * (standing[:-1] - standing[1:]), 0)
        pseudo = inverse[-1] * (block.ending == Ending.EVENT) + imputed

        retention = np.minimum(exp(np.clip(excess, -_MOST_HAZARD, _MOST_HAZARD)), _MOST_WEIGHT)
        return Modelled(risks, pseudo - own_risk, np.ones(len(pseudo))), retention

    def _for_one_patient(self, time_scale: Floats) -> Floats:
        """The network's hazard falls as its sickest patients leave, which says nothing of any one's own."""
        accrued = np.add.accumulate(np.diff(time_scale) / self.case_mix)
        return np.append(0.0, accrued / accrued[-1])

    def _cumulative(self, block: Block, indices: Floats, cells: hazards.Cells) -> tuple[Floats, Floats]:
        """The hazard of censoring that each row has endured by each edge, and by how much that of such a
        patient exceeds a usual one's in the middle of each interval."""
        last = np.maximum(hazards.last_at_risk_of_censoring(cells, block.ending), 0)
        endured = np.empty((len(_EDGE_CELLS), len(last)))
        excess = np.empty((len(_EDGE_CELLS) - 1, len(last)))
        for arm, hazard in enumerate(self.arms):
            rows = np.flatnonzero(block.treated == arm)
            ratios = hazard.ratios_at(indices[:, arm, rows], _EDGE_CELLS)
            at_edges = hazard.baseline[_EDGE_CELLS][:, None]
            so_far = np.minimum(at_edges, hazard.baseline[last[rows]])
            endured[:, rows] = np.add.accumulate(ratios * np.diff(so_far, axis=0, prepend=0.0))
            beyond = np.add.accumulate((ratios - 1) * np.diff(at_edges, axis=0, prepend=0.0))
            excess[:, rows] = (beyond[:-1] + beyond[1:]) / 2
        return endured, excess


def _at_risk(block: Block, event_hazards: Floats) -> Floats:
    """(2, intervals): the rows at risk, and the sum of their hazards."""
    edges = floats(FINE_EDGES)[:, None]
    shares = np.clip((block.outcome - edges[:-1]) / np.diff(edges, axis=0), 0.0, 1.0)
    own = np.where(block.treated, event_hazards[1], event_hazards[0])
    return total([shares, shares * own])


def _fit_arm(sample: Floats) -> Hazard:
    return hazards.fit_hazard(sample[2:], sample[0].astype(np.intp), sample[1] > 0, _CENSORED)


def _stretch(leaving: Floats, time_scale: Floats) -> Floats:
    """A patient's expected time at risk on the network's scale, over that in plain time.

    It is above 1 for one who is likely to be followed only while the hazard is high.
    """
    edges = floats(FINE_EDGES)
    on_scale = np.zeros_like(leaving)
    plain = np.zeros_like(leaving)
    for start, stop, step in zip(edges, edges[1:], np.diff(time_scale), strict=False):
        staying = 1 / np.square(np.square(1 + leaving * ((start + stop) / 8)))  # near enough an exponential
        on_scale += staying * step
        plain += staying * (stop - start)
    return on_scale / plain


def _risk_ahead(event: Floats, leaving: Floats, time_left: Floats | float) -> Floats:
    return event / leaving * (1 - exp(-np.minimum(leaving * time_left, _MOST_HAZARD)))
