"""The main outcome of a survival study, in a form that is doubly robust to censoring as well.

Let G(t) be the chance of not being censored by t, M the censoring martingale, and Q(t) the chance of the
event by the horizon for a patient still followed at t. The event's indicator Y is replaced by

    Y* = 1{not censored} Y / G(T-) + integral of Q(t) dM(t) / G(t),

whose mean is Y's if either G or Q is right. Q comes from the models, with hazards that are constant on the
plan's `patient_scale`. So it is as good at a site of ten patients as at one of a million. G is the site's
own, since each has its own reasons for losing patients. journal/unequal-follow-up.md has the trials.
"""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, replace
from itertools import chain, product

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.blocks import each_block
from fedeffect.cohort.rows import Alike, Block, Cohort, Ending
from fedeffect.exact.linalg import matmul
from fedeffect.exact.maths import Floats, exp, floats, total
from fedeffect.learner.interface import Fitted, SiteFit
from fedeffect.messages.learner.regressions import EVENT
from fedeffect.messages.score.plan import FINE_EDGES, Measure, ScorePlan
from fedeffect.scoring.totals import hazards
from fedeffect.scoring.totals.clock import EDGE_CELLS, Clock
from fedeffect.scoring.totals.hazards import CELLS, Hazard
from fedeffect.scoring.totals.intervals import MOST_RAISED, Uncensored
from fedeffect.scoring.totals.loss import MOST_WEIGHT, Loss, accrued, middles, running, surviving
from fedeffect.scoring.totals.measures import WIDTHS, Modelled, last_interval
from fedeffect.study.conditions import Mask

_PAGE_ROWS = 1 << 15
_LAST, _STRUCK, _IN_ARM, _INDICES = 0, 1, 2, slice(3, None)  # what an `_ArmFit` is told of each row
_TILE_ROWS = 8192  # whose figures for every interval stay in the processor's cache
_EVENTS_TO_RAISE = 10.0
"""For every so many events, a site's level is its own enough to be carried through once more unseen time."""
_FEWEST_SHORT = 20  # rows in each arm, for a site to be in the sums of those that stop short
_CENSORED, _EVENT = 0, 1  # their places among the `_log_hazards`


def _log_hazards(means: Mapping[str, Floats]) -> Floats:
    """(causes, arms, rows), for censoring, the event and any competing one. The log of exposure follows."""
    rates = np.stack([means[name] for name in ("censored", EVENT, "competing") if name in means])
    leaving = np.maximum(total(rates, 0), 1e-6)
    lived = (1 - exp(-leaving)) / leaving
    return hazards.implied_log_hazards(rates * lived, lived)


@dataclass(frozen=True)
class _Prospects:
    """Some rows' hazards: of the event on a patient's time scale, and of a competing one in plain time."""

    event: Floats
    competing: Floats
    scale: Floats

    @classmethod
    def of(cls, log_hazards: Floats, scale: Floats, level: float) -> "_Prospects":
        """In one arm."""
        plain = exp(log_hazards[:-1])
        event = plain[_EVENT] * level / _stretch(total(plain, 0), scale)
        return cls(event, plain[-1] * (len(plain) > _EVENT + 1), scale)

    def ahead(self) -> Floats:
        """(edges, rows): Q at each. The first is the risk by the horizon."""
        risks, staying = self._by_interval()
        ahead = np.zeros((len(self.scale), len(self.event)))
        for at in reversed(range(len(risks))):
            ahead[at] = risks[at] + staying[at] * ahead[at + 1]
        return ahead

    def events(self) -> Floats:
        """(intervals, rows): the chance of the event in each, if nobody were censored."""
        risks, staying = self._by_interval()
        return risks * running(np.multiply, staying) / staying

    def _by_interval(self) -> tuple[Floats, Floats]:
        """For one who enters it: the chances of the event, and of neither kind of event."""
        event = self.event * np.diff(self.scale)[:, None]
        leaving = event + self.competing * WIDTHS[:, None] + 1e-12
        staying = surviving(leaving)
        return event / leaving * (1 - staying), staying


class _ArmFit:
    """One arm's Cox model, as the mean of its pages' models.

    It needs every row, since hazard ratios, curves and further outcomes rest on its weights alone.
    """

    def __init__(self) -> None:
        self.leading = np.zeros((0, 0))
        self._waiting: list[Floats] = []
        self._sizes: list[int] = []
        self._pages: list[Hazard] = []

    def add(self, columns: Floats, in_arm: Mask) -> None:
        if sum(part.shape[1] for part in self._waiting) >= _PAGE_ROWS:
            self._fit_page()
        self._waiting.append(columns.compress(in_arm, axis=1))

    def loss(self, clock: Clock) -> Loss:
        self._fit_page()
        shares = floats(self._sizes) / sum(self._sizes)
        slopes = total(floats([page.slopes for page in self._pages]) * shares[:, None, None], 0)
        baseline = total(floats([page.baseline for page in self._pages]) * shares[:, None], 0)
        hazard = Hazard(self._pages[0].centre, slopes, baseline)
        return Loss.of(hazard, clock, self.leading[_INDICES], self.leading[_IN_ARM])

    def _fit_page(self) -> None:
        columns, self._waiting = np.hstack(self._waiting), []
        if not self._pages:
            self.leading = columns[:, :_PAGE_ROWS]
        centre = self._pages[0].centre if self._pages else None
        last, struck = columns[_LAST].astype(np.intp), columns[_STRUCK] > 0
        self._pages.append(hazards.fit_hazard(columns[_INDICES], last, struck, _CENSORED, centre))
        self._sizes.append(max(len(last), 1))


def _predicted(cohort: Cohort, models: SiteFit) -> Iterator[tuple[Block, Fitted]]:
    def of_block(start: int, stop: int) -> tuple[Block, Fitted]:
        return cohort.block(start, stop, ()), models.predict(cohort.read(start, stop))

    return each_block(of_block, chain(*cohort.runs()), cohort.workspace)


def _endings(lived: Floats, known: Mask, ending: NDArray[np.uint8]) -> Floats:
    last = hazards.last_at_risk_of_censoring(hazards.cells_of(lived, known), ending)
    return floats([last, ending == Ending.CENSORED])


@dataclass(frozen=True)
class Censoring:
    """A site's Cox model of censoring in each arm."""

    arms: tuple[Loss, ...]
    clock: Clock
    patient_scale: Floats
    levels: Floats
    """In each arm, the factor with which hazards on that scale give as many events as the models' do."""
    unseen: Floats
    """In each arm, the events in time that next to nobody is followed for, over those that are seen."""

    @classmethod
    def fit(cls, cohort: Cohort, models: SiteFit, plan: ScorePlan) -> "Censoring":
        leading = cohort.block(0, _PAGE_ROWS, ())
        clock = Clock.of(leading.outcome, leading.ending == Ending.EVENT)
        fits = _ArmFit(), _ArmFit()
        for block, fitted in _predicted(cohort, models):
            indices = _log_hazards(fitted.means)
            endings = _endings(block.outcome, block.known, block.ending)
            for arm, fit in enumerate(fits):
                fit.add(np.vstack([endings, fitted.weights, indices[:, arm]]), block.treated == arm)
        scale = floats(plan.patient_scale)
        arms = tuple(fit.loss(clock) for fit in fits)
        levels = []
        unseen = []
        for fit, loss in zip(fits, arms, strict=True):
            indices = fit.leading[_INDICES]
            levels.append(_level(indices, fit.leading[_LAST] / CELLS, scale))
            unseen.append(_unseen(loss.hazard, indices, _Prospects.of(indices, scale, levels[-1])))
        return cls(arms, clock, scale, floats(levels), floats(unseen))

    def of_others(self, cohort: Cohort, models: SiteFit) -> "dict[Alike, Censoring]":
        """For the further outcomes whose follow-up has its own end. They give only `retention`."""
        fits = {places: (_ArmFit(), _ArmFit()) for places, _ in cohort.block(0, _PAGE_ROWS, ()).leaving}
        for block, predicted in _predicted(cohort, models) if fits else ():
            assert block.at_risk is not None
            for places, leaving in block.leaving:
                first = block.others[places[0]]
                followed = first.of_everyone(block.at_risk)
                recorded = np.ones(len(leaving), bool)
                recorded[first.missing] = False
                endings = _endings(followed.lived, recorded, followed.ending)
                indices = _with_own_index(predicted.means, leaving)
                for arm, fit in enumerate(fits[places]):
                    columns = np.vstack([endings, predicted.weights, indices[:, arm]])
                    fit.add(columns, recorded & (block.treated == arm))
        return {
            places: replace(self, arms=tuple(fit.loss(self.clock) for fit in arms))
            for places, arms in fits.items()
        }

    def evening(self, measure: Measure) -> Floats:
        """(arms, intervals): weights that give the site the same share of both arms' patients at risk.

        Otherwise a risky hospital that follows one arm for less time makes that arm's late hazard look low.
        """
        followed = self._followed(measure)
        return _represented(followed) / followed

    def uncensored(self, evening: Floats) -> Uncensored:
        usual = surviving(floats([arm.hazard.baseline[:-1] for arm in self.arms]))
        raised = evening.repeat(np.diff(EDGE_CELLS), axis=1)
        return Uncensored(self.clock, usual * raised, raised)

    def shortness(self, measure: Measure) -> float:
        """How far the site counts as one that stops short, from 0 to 1. No one patient can move it much."""
        smaller_arm = min(len(arm.in_arm) for arm in self.arms)
        lacking = 1 - _represented(self._followed(measure))[-1]
        return float(min(2 * lacking, 1.0) * np.clip(smaller_arm / _FEWEST_SHORT - 1, 0.0, 1.0))

    def _followed(self, measure: Measure) -> Floats:
        """A usual patient's chance of being uncensored, over the network's."""
        further = surviving(measure.what.further_loss * middles(floats(FINE_EDGES)))
        return floats([arm.usual for arm in self.arms]) / (floats(measure.plan.uncensored) * further)

    def retention(self, block: Block, means: Mapping[str, Floats], leaving: Floats) -> Floats:
        """As `scores` gives it, for a further outcome."""
        indices = _with_own_index(means, leaving)
        retention = np.empty((len(WIDTHS), len(leaving)))
        for arm, loss in enumerate(self.arms):
            rows = np.flatnonzero(block.treated == bool(arm))
            _, retention[:, rows] = loss.weights(indices[:, arm].take(rows, axis=1), np.zeros_like(rows))
        return retention

    def scores(self, block: Block, means: Mapping[str, Floats]) -> tuple[Modelled, Floats]:
        """The main outcome, and the weight that each row needs in each interval."""
        count = len(block.first)
        risks = np.empty((2, count))
        residual = np.empty(count)
        retention = np.empty((len(WIDTHS), count))
        indices = _log_hazards(means)
        for start, arm in product(range(0, count, _TILE_ROWS), (0, 1)):
            tile = slice(start, start + _TILE_ROWS)
            prospects = _Prospects.of(indices[:, arm, tile], self.patient_scale, self.levels[arm])
            ahead = prospects.ahead()
            risks[arm, tile] = ahead[0]

            own = np.flatnonzero(block.treated[tile] == bool(arm))
            rows = start + own
            ahead = ahead.take(own, axis=1)
            lived = block.outcome[rows]
            ending = block.ending[rows]
            cells = hazards.cells_of(lived, block.known[rows])
            last = np.maximum(hazards.last_at_risk_of_censoring(cells, ending), 0)
            inverse, weights = self.arms[arm].weights(indices[:, arm, tile].take(own, axis=1), last)
            for whole, part in zip(retention, weights, strict=True):
                whole[rows] = part
            # 1 / G grows while a patient is at risk. At censoring, the martingale's jump cancels all of it.
            standing = inverse * ((ending != Ending.CENSORED) | (EDGE_CELLS[:, None] < cells))
            had_event = ending == Ending.EVENT
            imputed = total(middles(ahead) * (standing[:-1] - standing[1:]), 0)
            own_residual = inverse[-1] * had_event + imputed - ahead[0] * standing[0]
            # The models' error in the time that was seen is taken to last through the time that was not.
            surprise = had_event - prospects.event[own] * _on_scale(lived, self.patient_scale)
            residual[rows] = own_residual + self.unseen[arm] * surprise
        return Modelled(risks, residual, np.ones(count)), retention


def _with_own_index(means: Mapping[str, Floats], leaving: Floats) -> Floats:
    indices = _log_hazards(means)
    indices[_CENSORED] = leaving
    return indices


def _represented(followed: Floats) -> Floats:
    return np.minimum(MOST_RAISED * followed.min(axis=0), 1.0)


def _on_scale(lived: Floats, scale: Floats) -> Floats:
    """Within an interval, the hazard has the gentler of its slopes towards those on either side."""
    rates = np.diff(scale) / WIDTHS
    towards = np.pad(np.diff(rates) / middles(WIDTHS), 1)
    slopes = np.median([towards[:-1], towards[1:], np.zeros(len(rates))], axis=0)
    at = last_interval(lived)
    into = lived - floats(FINE_EDGES)[at]
    return scale[at] + into * np.maximum(rates[at] + slopes[at] * (into - WIDTHS[at]) / 2, 0.0)


def _level(indices: Floats, lived: Floats, scale: Floats) -> float:
    in_plain_time = total(exp(indices[_EVENT]) * lived)
    on_scale = total(_Prospects.of(indices, scale, 1.0).event * _on_scale(lived, scale))
    return float((in_plain_time + 1e-9) / (on_scale + 1e-9))


def _unseen(hazard: Hazard, indices: Floats, prospects: _Prospects) -> float:
    uncensored = middles(surviving(accrued(hazard, hazard.ratios_at(indices, EDGE_CELLS))))
    beyond_weights = np.maximum(1 - MOST_WEIGHT * uncensored, 0.0)
    events = prospects.events()
    unseen = total(total(events * (1 - middles(prospects.ahead())) * beyond_weights))
    seen = total(total(events * uncensored))
    return min(float(unseen / (seen + 1e-300)), MOST_RAISED - 1 + float(seen) / _EVENTS_TO_RAISE, MOST_WEIGHT)


def _stretch(leaving: Floats, time_scale: Floats) -> Floats:
    """A patient's expected time at risk on the network's scale, over that in plain time.

    It is above 1 for one who is likely to be followed only while the hazard is high.
    """
    accruing = np.maximum(leaving, 1e-3) * WIDTHS[:, None]
    staying = surviving(accruing)
    shares = running(np.multiply, staying) / staying * (1 - staying) / accruing
    on_scale, plain = matmul([np.diff(time_scale), WIDTHS], shares)
    return floats(on_scale / plain)
