"""The main outcome of a survival study, in a form that is doubly robust to censoring as well.

Let G(t) be the chance of not being censored by t, M the censoring martingale, and Q(t) the chance of the
event by the horizon for a patient still followed at t. The event's indicator Y is replaced by

    Y* = 1{not censored} Y / G(T-) + integral of Q(t) dM(t) / G(t),

whose mean is Y's if either G or Q is right. Q comes from the models, with hazards that are constant on the
plan's `patient_scale`. So it is as good at a site of ten patients as at one of a million. G is the site's
own, since each has its own reasons for losing patients. journal/unequal-follow-up.md has the trials.
"""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from fedeffect.cohort.rows import Block, Cohort, Ending
from fedeffect.exact.maths import Floats, exp, floats, total
from fedeffect.learner.interface import SiteFit
from fedeffect.messages.learner.regressions import EVENT
from fedeffect.messages.score.plan import FINE_EDGES, ScorePlan
from fedeffect.scoring.score import hazards
from fedeffect.scoring.score.hazards import CELLS, Hazard
from fedeffect.scoring.totals.measures import Modelled, shares_lived
from fedeffect.study.conditions import Mask

_FIT_ROWS = 1 << 15
"""Of each arm. The score is doubly robust, so the errors of this fit enter only as a product."""
_MOST_WEIGHT = 20.0
"""For not being censored. Beyond it, the shared models stand in for the patients who were."""
_MOST_HAZARD = 10.0
_EDGE_CELLS = np.rint(floats(FINE_EDGES) * CELLS).astype(np.intp)
_MOST_RAISED = 3.0
"""A site's follow-up stands for at most so many times as much as it has."""
_CENSORED, _EVENT = 0, 1  # their places among the `_log_hazards`


def _log_hazards(means: Mapping[str, Floats]) -> Floats:
    """(causes, arms, rows), for censoring, the event and any competing one. The log of exposure follows."""
    rates = np.stack([means[name] for name in ("censored", EVENT, "competing") if name in means])
    leaving = np.maximum(total(rates, 0), 1e-6)
    lived = (1 - exp(-leaving)) / leaving
    return hazards.implied_log_hazards(rates * lived, lived)


@dataclass(frozen=True)
class _Prospects:
    """Some rows' hazards on a patient's time scale: of the event, and of either kind of event."""

    event: Floats
    leaving: Floats
    scale: Floats

    @classmethod
    def of(cls, log_hazards: Floats, scale: Floats, level: Floats | float) -> "_Prospects":
        plain = exp(log_hazards[:-1])
        by_cause = plain * level / _stretch(total(plain, 0), scale)
        return cls(by_cause[_EVENT], total(by_cause[_EVENT:], 0), scale)

    def in_own_arm(self, treated: Mask) -> "_Prospects":
        event, leaving = (np.where(treated, each[1], each[0]) for each in (self.event, self.leaving))
        return _Prospects(event, leaving, self.scale)

    def risk(self) -> Floats:
        return _risk_ahead(self.event, self.leaving, 1.0)

    def ahead(self) -> Floats:
        """(intervals, rows): Q in the middle of each."""
        return _risk_ahead(self.event, self.leaving, 1 - self._middles)

    def accruing(self) -> Floats:
        """(intervals, rows): the hazard of the event over each."""
        return self.event * np.diff(self.scale)[:, None]

    def events(self) -> Floats:
        """(intervals, rows): the chance of the event in each, if nobody were censored."""
        return self.accruing() * _surviving(self.leaving * self._middles)

    @property
    def _middles(self) -> Floats:
        return (self.scale[:-1, None] + self.scale[1:, None]) / 2


@dataclass(frozen=True)
class Censoring:
    """A site's Cox model of censoring in each arm."""

    arms: tuple[Hazard, ...]
    patient_scale: Floats
    levels: Floats
    """In each arm, the factor with which hazards on that scale give as many events as the models' do."""
    unseen: Floats
    """In each arm, the events in time that next to nobody is followed for, over those that are seen."""
    evening: Floats
    """(arms, intervals): weights that give the site the same share of both arms' patients at risk.

    Without them, a risky hospital that follows one arm for less time makes that arm's late hazard look low.
    """

    @classmethod
    def fit(cls, cohort: Cohort, models: SiteFit, plan: ScorePlan) -> "Censoring":
        """From each arm's leading rows, which are a random sample."""
        samples: tuple[list[Floats], list[Floats]] = ([], [])
        for start in range(0, min(cohort.rows, 8 * _FIT_ROWS), _FIT_ROWS):
            block = cohort.block(start, start + _FIT_ROWS, ())
            indices = _log_hazards(models.predict(cohort.read(start, start + _FIT_ROWS)).means)
            last = hazards.last_at_risk_of_censoring(
                hazards.cells_of(block.outcome, block.known), block.ending
            )
            for arm, sample in enumerate(samples):
                columns = np.vstack([last, block.ending == Ending.CENSORED, indices[:, arm]])
                sample.append(columns[:, block.treated == arm])
            if all(sum(part.shape[1] for part in sample) >= _FIT_ROWS // 2 for sample in samples):
                break
        scale = floats(plan.patient_scale)
        arms = []
        levels = []
        unseen = []
        for sample in samples:
            columns = np.hstack(sample)[:, :_FIT_ROWS]
            hazard = hazards.fit_hazard(columns[2:], columns[0].astype(np.intp), columns[1] > 0, _CENSORED)
            arms.append(hazard)
            levels.append(_level(columns[2:], columns[0] / CELLS, scale))
            unseen.append(_unseen(hazard, columns[2:], _Prospects.of(columns[2:], scale, levels[-1])))
        followed = floats([_uncensored(hazard) for hazard in arms]) / floats(plan.uncensored)
        evening = np.minimum(_MOST_RAISED * followed.min(axis=0), 1.0) / followed
        return cls(tuple(arms), scale, floats(levels), floats(unseen), evening)

    def scores(self, block: Block, means: Mapping[str, Floats]) -> tuple[Modelled, Floats]:
        """The main outcome, and each row's `WeightedRows.retention` within the site."""
        indices = _log_hazards(means)
        cells = hazards.cells_of(block.outcome, block.known)
        endured, excess = self._cumulative(block, indices, cells)
        inverse = np.minimum(exp(np.minimum(endured, _MOST_HAZARD)), _MOST_WEIGHT)
        # 1 / G grows while a patient is at risk. At censoring, the martingale's jump cancels all of it.
        standing = inverse * ((block.ending != Ending.CENSORED) | (_EDGE_CELLS[:, None] < cells))

        in_both = _Prospects.of(indices, self.patient_scale, self.levels[:, None])
        own = in_both.in_own_arm(block.treated)
        had_event = block.ending == Ending.EVENT
        imputed = total(own.ahead() * (standing[:-1] - standing[1:]), 0)
        residual = inverse[-1] * had_event + imputed - own.risk() * standing[0]
        # The models' error in the time that was seen is taken to last through the time that was not.
        surprise = had_event - total(own.accruing() * shares_lived(block.outcome), 0)
        residual += self.unseen[block.treated.astype(np.intp)] * surprise

        retention = np.minimum(exp(np.clip(excess, -_MOST_HAZARD, _MOST_HAZARD)), _MOST_WEIGHT)
        return Modelled(in_both.risk(), residual, np.ones(len(residual))), retention

    def across_sites(self, block: Block, retention: Floats) -> Floats:
        """The retention for the network's sums."""
        return retention * self.evening.T[:, block.treated.astype(np.intp)]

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


def _surviving(cumulative: Floats) -> Floats:
    return exp(-np.minimum(cumulative, _MOST_HAZARD))


def _uncensored(hazard: Hazard) -> Floats:
    """A usual patient's mean chance, in each interval, of not having been censored."""
    by_cell = _surviving(hazard.baseline[:-1])
    return floats([total(cells) / len(cells) for cells in np.split(by_cell, _EDGE_CELLS[1:-1])])


def _level(indices: Floats, lived: Floats, scale: Floats) -> float:
    in_plain_time = total(exp(indices[_EVENT]) * lived)
    on_scale = total(total(_Prospects.of(indices, scale, 1.0).accruing() * shares_lived(lived)))
    return float((in_plain_time + 1e-9) / (on_scale + 1e-9))


def _unseen(hazard: Hazard, indices: Floats, prospects: _Prospects) -> float:
    steps = (
        hazard.ratios_at(indices, _EDGE_CELLS) * np.diff(hazard.baseline[_EDGE_CELLS], prepend=0.0)[:, None]
    )
    at_edges = _surviving(np.add.accumulate(steps))
    uncensored = (at_edges[:-1] + at_edges[1:]) / 2
    beyond_weights = np.maximum(1 - _MOST_WEIGHT * uncensored, 0.0)
    events = prospects.events()
    unseen = total(total(events * (1 - prospects.ahead()) * beyond_weights))
    seen = total(total(events * uncensored))
    return min(float(unseen / (seen + 1e-300)), _MOST_RAISED - 1)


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
    return event / leaving * (1 - _surviving(leaving * time_left))
