"""A site's weights for an outcome that counts records, and so is blank if follow-up ends too soon.

A patient who dies, or whose one event is seen, needs less follow-up than the rest and is seldom blank. So
each is weighted by her chance of being followed for as long as she needed.
journal/measures-are-followed.md has the trials.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from itertools import pairwise

import numpy as np

from fedeffect.cohort.model_rows import ModelRows
from fedeffect.cohort.rows import Block, Cohort, Counting, Places
from fedeffect.exact.features import take
from fedeffect.exact.maths import Floats, exp, floats, log, ramp, total
from fedeffect.learner.interface import Fitted, SiteFit
from fedeffect.learner.site.own_effects import OwnColumns, Regression, newton
from fedeffect.learner.site.passes import Sample
from fedeffect.messages.learner.models import Basis
from fedeffect.scoring.totals.hazards import as_effective, share_lasted
from fedeffect.study.conditions import Mask
from fedeffect.support import checkpoints
from fedeffect.support.caching import cached_property

PAGE_ROWS = 1 << 16
_INTERCEPT_PRECISION, _SLOPE_PRECISION, _MULTIPLE_PRECISION = 0.1, 10.0, 2.0
_REFITS, _STEPS_FOR_TIES, _STEPS_IF_SWAYED = 2, 3, 30
_TINY = 1e-9
_BEFORE, _AFTER, _SINCE = range(3)
"""An arm's baselines: by the day, before a first record and after it; and by the days since that record, for
the loss that it causes."""
_LEAST_CHANCE = 1e-4
_MOST_LOG_RATIO = 8.0
_BY_CHANCE, _BEYOND_CHANCE = 2.5, 4.0  # z scores of the gap in loss before and after a first record
_FEW = 0.005  # of the rows

Chances = Callable[[int, int], Floats]
"""(arms, rows), for a range of rows: the chance of a recorded outcome, by the covariates alone."""


@dataclass(frozen=True)
class LostCounts:
    """Each arm's proportional hazards of loss."""

    basis: Basis
    effects: Floats  # (arms, terms + 1). The last is of the index that the plain chances give
    baselines: Floats  # (arms, 3, days)

    @classmethod
    def fit(
        cls, cohort: Cohort, outcome: int, models: SiteFit, basis: Basis, plain: Chances
    ) -> "LostCounts | None":
        """The mean of the pages' fits. It is None unless loss is what leaves that outcome blank."""
        if not _is_blank_if_lost(cohort.block(0, PAGE_ROWS, ()), outcome):
            return None
        fits = []
        for start, stop in pages_of(cohort):
            checkpoints.check()
            counting, rows = cohort.block(start, stop, ()).counting(outcome), cohort.read(start, stop)
            assert counting is not None
            sample, indices = Sample.of_block(rows), _indices(plain(start, stop))
            weights = models.of_rows(start, stop).stands_for
            for index, own in zip(indices, map(np.flatnonzero, (~rows.treated, rows.treated)), strict=True):
                columns = OwnColumns.of(sample.with_codes(take(sample.codes, own)), basis, index[own] / 2)
                fits.append(
                    _fitted(_Spells.of(counting, own, as_effective(weights[own])), columns, index[own])
                )
        effects, baselines = (
            total(floats([each[::2], each[1::2]]), 1) * 2 / len(fits) for each in zip(*fits, strict=True)
        )
        return cls(basis, effects, baselines)

    def chances(self, counting: Counting, rows: ModelRows, plain: Floats) -> Floats:
        """(arms, rows). It is infinite for one who was lost though her outcome is known, as another's may be
        from a part of its measures: those who were followed stand for her."""
        own = OwnColumns(Sample.of_block(rows).features(self.basis), self.basis.scales)
        ratios = _ratios(own.predict(self.effects[:, :-1]) + _indices(plain) * (1 + self.effects[:, -1:] / 2))
        spells = _Spells.of(replace(counting, lost=np.zeros_like(counting.lost), days=counting.needed))
        chances = exp(-ratios * floats([spells.accrued(each) for each in self.baselines]))
        return np.where(counting.lost, np.inf, np.maximum(chances, _LEAST_CHANCE))


def pages_of(cohort: Cohort) -> Iterable[tuple[int, int]]:
    count = -(-cohort.rows // PAGE_ROWS)
    return pairwise(cohort.rows * at // count for at in range(count + 1))


def main_weighting(
    cohort: Cohort, models: SiteFit, basis: Basis
) -> Callable[[int, int, Fitted], Fitted] | None:
    """What gives the main outcome its chances of being recorded, if it counts records and has blanks."""
    if "observed" not in models.of_rows(0, 1).means:
        return None
    loss = LostCounts.fit(cohort, 0, models, basis, lambda *rows: models.of_rows(*rows).means["observed"])

    def weighted(start: int, stop: int, fitted: Fitted) -> Fitted:
        counting = cohort.block(start, stop, ()).counting(0)
        assert loss and counting
        chances = loss.chances(counting, cohort.read(start, stop), fitted.means["observed"])
        return replace(fitted, means={**fitted.means, "observed": chances})

    return weighted if loss else None


def _is_blank_if_lost(block: Block, outcome: int) -> bool:
    """A formula can leave it blank for other causes, which only the plain chances allow for."""
    counting = block.counting(outcome)
    if counting is None:
        return False
    known = block.others[outcome - 1].is_present(len(block.first)) if outcome else block.known
    return bool(np.count_nonzero(~known & ~counting.lost) <= _FEW * len(known))


def _indices(chances: Floats) -> Floats:
    """The log hazard that gives each chance."""
    return log(-log(chances.clip(_LEAST_CHANCE, 1 - _LEAST_CHANCE)))


def _ratios(predictor: Floats) -> Floats:
    return exp(predictor.clip(-_MOST_LOG_RATIO, _MOST_LOG_RATIO))


@dataclass(frozen=True)
class _Spells:
    """Some rows. Each could be lost on the days before its `end`, and had a record on those from `turn`."""

    turn: Places
    end: Places
    lost: Mask
    days: int
    weights: Floats

    @classmethod
    def of(
        cls, counting: Counting, rows: Places | slice = slice(None), weights: Floats | float = 1.0
    ) -> "_Spells":
        lost = counting.lost[rows]
        end = np.where(lost, counting.days[rows] + 1, counting.needed[rows]).astype(np.intp)
        turn = np.minimum(counting.first[rows], end).astype(np.intp)
        return cls(turn, end, lost, counting.last_day, weights * np.ones(len(end)))

    def accrued(self, baselines: Floats) -> Floats:
        before, after, since = np.pad(np.add.accumulate(baselines, axis=1), ((0, 0), (1, 0)))
        return floats(before[self.turn] + after[self.end] - after[self.turn] + since[self.end - self.turn])

    def exposure(self, baselines: Floats, ratios: Floats) -> Floats:
        """One who is lost lasts only part of her last day."""
        exposure, last = self.accrued(baselines), total(self._on_last_day(baselines), 0)
        exposure[self.lost] -= last * (1 - share_lasted(last * ratios[self.lost]))
        return exposure

    def baselines(self, ratios: Floats) -> Floats:
        """A first record changes them only as far as the rows show that it sways loss."""
        lost, exposed = self._by_day(1.0), self._at_risk(ratios)
        either, weight = lost[_BEFORE] + lost[_AFTER], np.maximum(exposed[_BEFORE] + exposed[_AFTER], _TINY)
        patients = np.maximum(total(self._at_risk(np.ones(len(ratios)))[:_SINCE], 0), _TINY)
        daily = -log(np.maximum(1 - either / patients, _LEAST_CHANCE)) * patients / weight
        alike = self._solved(floats([daily, daily, 0 * daily]), ratios, exposed, is_swayed=False)

        after = (exposed[_AFTER] / weight).clip(0.0, 1.0)
        gap = total(lost[_AFTER] - either * after) / np.sqrt(total(either * after * (1 - after)) + 1)
        swayed = float(ramp(abs(gap), _BY_CHANCE, _BEYOND_CHANCE))
        if not swayed:
            return alike
        start = floats([daily, daily / 2, lost[_SINCE] / np.maximum(exposed[_SINCE], _TINY)])
        return swayed * self._solved(start, ratios, exposed, is_swayed=True) + (1 - swayed) * alike

    def _solved(self, baselines: Floats, ratios: Floats, exposed: Floats, *, is_swayed: bool) -> Floats:
        """By the EM algorithm, which shares each loss among its hazards and finds how long it took."""
        theirs, multiple = ratios[self.lost], 1.0
        for _ in range(_STEPS_IF_SWAYED if is_swayed else _STEPS_FOR_TIES):
            parts = self._on_last_day(baselines)
            hazards = np.maximum(total(parts, 0), _TINY)
            lost = self._by_day(parts / hazards)
            spent = np.maximum(exposed - self._by_day(theirs * (1 - share_lasted(theirs * hazards))), _TINY)
            daily = (lost[_BEFORE] + lost[_AFTER]) / (spent[_BEFORE] + multiple * spent[_AFTER])
            if is_swayed:
                multiple = float((total(lost[_AFTER]) + 1) / (total(daily * spent[_AFTER]) + 1))
            baselines = floats([daily, multiple * daily, lost[_SINCE] / spent[_SINCE]])
        return baselines

    @cached_property
    def _places(self) -> tuple[Places, Mask]:
        """(baselines, lost rows): the day on which each was lost, and whether that baseline applied then."""
        last, turn = self.end[self.lost] - 1, self.turn[self.lost]
        is_after = turn <= last
        return np.stack([last, last, (last - turn) * is_after]), np.stack([~is_after, is_after, is_after])

    def _on_last_day(self, baselines: Floats) -> Floats:
        days, applies = self._places
        return floats(np.take_along_axis(baselines, days, axis=1) * applies)

    def _by_day(self, of_lost: Floats | float) -> Floats:
        days, applies = self._places
        weighted = of_lost * applies * self.weights[self.lost]
        return floats([np.bincount(*each, self.days) for each in zip(days, weighted, strict=True)])

    def _at_risk(self, ratios: Floats) -> Floats:
        before, either, since = (
            np.add.accumulate(np.bincount(ends, self.weights * ratios, self.days + 1)[:0:-1])[::-1]
            for ends in (self.turn, self.end, self.end - self.turn)
        )
        return floats([before, either - before, since])


def _fitted(spells: _Spells, columns: OwnColumns, index: Floats) -> tuple[Floats, Floats]:
    """One arm's effects and baselines, which carry the level."""
    slopes = [_SLOPE_PRECISION] * (len(columns.scales) - 2)
    precisions = floats([_INTERCEPT_PRECISION, *slopes, _MULTIPLE_PRECISION])
    effects, ratios = 0 * precisions, _ratios(index)
    for _ in range(_REFITS if spells.lost.any() else 0):
        exposure = spells.exposure(spells.baselines(ratios), ratios)
        regression = Regression(
            floats(spells.lost), spells.weights * (exposure > 0), "log", precisions, exposure=exposure
        )
        effects = np.append(0.0, newton(regression, columns, index).effects[1:])
        ratios = _ratios(index + columns.predict(effects[None])[0])
    return effects, spells.baselines(ratios)
