"""A site's models of who lacks an outcome: by a blank, by having had it before, or by censoring.

Each is the network's regression, with the site's own level, slopes and multiple of it in either arm. Those
are drawn towards the network's, so a small site is adjusted as a large one is, and an unusual one can differ.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from fedeffect.cohort.model_rows import ModelRows
from fedeffect.cohort.rows import Alike, Block, Cohort, Ending, Places
from fedeffect.exact.features import take
from fedeffect.exact.fused import fused
from fedeffect.exact.maths import Floats, expit, floats, log
from fedeffect.learner.interface import SiteFit, in_own_arm
from fedeffect.learner.site.own_effects import OwnColumns, Regression, newton
from fedeffect.learner.site.passes import Sample
from fedeffect.messages.learner.fixed_terms import linear_terms
from fedeffect.messages.learner.further import Label
from fedeffect.messages.learner.linear import Features
from fedeffect.messages.learner.models import Basis
from fedeffect.messages.learner.regressions import Problem
from fedeffect.messages.learner.terms import DesignColumns
from fedeffect.scoring.further.ends import SAME_TIME, End, censored_apart
from fedeffect.scoring.further.predictors import NO_PREDICTORS, Predictors, SharedPredictors
from fedeffect.scoring.totals.level_loss import LevelLoss, blank_sums
from fedeffect.scoring.totals.lost_counts import PAGE_ROWS, LostCounts, pages_of
from fedeffect.scoring.totals.weighted import Named
from fedeffect.support import checkpoints
from fedeffect.support.caching import cached_property

_FEW_BLANK, _FEW_EXCLUDED = 0.005, 0.01  # of an arm: too few to bias an estimate
_INTERCEPT_PRECISION, _SLOPE_PRECISION = 0.1, 10.0
_MULTIPLE_PRECISION = 2.0
"""Of a site's slope on half the shared predictor, which is all of it that a column has room for."""
_LEAST_CHANCE = 1e-6
_MOST_SHIFT = 3.0  # in the log odds of treatment

_Model = tuple[Label, Alike]
"""A label, and the outcomes that share a model of it."""
_EARLY: _Model = ("excluded", ())
"""Of who has the main outcome between day 0 and the landmark."""


def linear_basis(problem: Problem) -> Basis:
    design = DesignColumns(problem.covariates)
    return Basis.of(design, [(), *linear_terms(design)])


@dataclass(frozen=True)
class Recording:
    shared: SharedPredictors
    basis: Basis | None
    effects: dict[_Model, Floats]
    """Each is (arms, columns), and the mean of all the pages' fits."""
    unrecorded: dict[int, int]
    """For an outcome that some arm has no record of: that arm's patients. The other arm would have
    nobody to be compared with, so the outcome counts as missing in both."""
    losses: dict[int, LostCounts] = field(default_factory=dict)
    """For the outcomes that count records."""
    by_level: dict[int, LevelLoss] = field(default_factory=dict)
    """For those whose blanks a covariate with many levels explains."""

    @classmethod
    def fit(cls, cohort: Cohort, main: SiteFit, basis: Basis, shared: SharedPredictors) -> "Recording":
        block = cohort.block(0, PAGE_ROWS, ())
        rows = len(block.first)
        models: list[_Model] = [("censored", places) for places in censored_apart(block)]
        if block.early is not None and _are_many(np.flatnonzero(block.early), block, _FEW_EXCLUDED):
            models.append(_EARLY)
        unrecorded = {}
        for place, other in enumerate(block.others):
            if _are_many(other.excluded, block, _FEW_EXCLUDED):
                models.append(("excluded", (place,)))
            if _are_many(other.missing, block, _FEW_BLANK) and len(other.missing) < rows:
                recorded = _marked(other.missing, rows) == 0
                blank = [
                    arm for arm in (~block.treated, block.treated) if arm.any() and not recorded[arm].any()
                ]
                if blank:
                    unrecorded[place] = int(np.count_nonzero(blank[0] & block.first))
                else:
                    models.append(("missing", (place,)))

        fitted = cls(shared, basis, {model: np.zeros((2, len(basis) + 1)) for model in models}, unrecorded)
        pages = [*pages_of(cohort)]
        for start, stop in pages if models else ():
            page, block = fitted.on(cohort.read(start, stop)), cohort.block(start, stop, ())
            for model, effects in fitted.effects.items():
                checkpoints.check()
                effects += floats(list(page.own_effects(model, block))) / len(pages)

        def plain(place: int, start: int, stop: int) -> Floats:
            return fitted.on(cohort.read(start, stop)).by_covariates(place, cohort.block(start, stop, ()))

        def by_level(place: int, start: int, stop: int) -> Named:
            page = cohort.block(start, stop, ())
            known, at_risk = (
                _marked(each, stop - start) == 0
                for each in (page.others[place].missing, page.others[place].excluded)
            )
            return blank_sums(page, known, plain(place, start, stop), at_risk)

        for place in (places[0] for label, places in models if label == "missing"):
            if block.levels() and (found := LevelLoss.of(by_level(place, *each) for each in pages)):
                fitted.by_level[place] = found
            if loss := LostCounts.fit(cohort, 1 + place, main, basis, partial(plain, place)):
                fitted.losses[place] = loss
        return fitted

    @property
    def ends(self) -> list[Alike]:
        """The groups of outcomes whose follow-up does not end with the main outcome's."""
        return [places for label, places in self.effects if label == "censored"]

    def main_shifts(self, cohort: Cohort, start: int, stop: int) -> Floats | None:
        """As `Recorded.shifts`, for the main outcome."""
        return (
            _shifts(self.on(cohort.read(start, stop)).predictors(_EARLY)) if _EARLY in self.effects else None
        )

    def on(self, rows: ModelRows) -> "Recorded":
        return Recorded(self, rows, self.shared.on(rows))


AS_RECORDED = Recording(NO_PREDICTORS, None, {}, {})


@dataclass(frozen=True)
class Recorded:
    """What those models say of some rows."""

    recording: Recording
    rows: ModelRows
    shared: Predictors

    def chances(self, place: int, block: Block) -> Floats | None:
        """(arms, rows), if many are blank: the chance of a record."""
        if ("missing", (place,)) not in self.recording.effects:
            return None
        plain, loss = self.by_covariates(place, block), self.recording.losses.get(place)
        counting = loss and block.counting(1 + place)
        return loss.chances(counting, self.rows, plain) if loss and counting else plain

    def by_covariates(self, place: int, block: Block) -> Floats:
        """The same, whatever follow-up each row needed."""
        chances, levels = _against(self.predictors(("missing", (place,)))), self.recording.by_level.get(place)
        return levels.chances(block, chances) if levels else chances

    def shifts(self, place: int) -> Floats | None:
        """If many are excluded: what being at risk adds to each row's log odds of treatment."""
        model: _Model = "excluded", (place,)
        return _shifts(self.predictors(model)) if model in self.recording.effects else None

    @cached_property
    def leaving(self) -> dict[Alike, Floats]:
        """For each of the `ends`, each row's log hazard of it."""
        by_arm = {places: self.predictors(("censored", places)) for places in self.recording.ends}
        return {places: in_own_arm(self.rows.treated, each) for places, each in by_arm.items()}

    def own_effects(self, model: _Model, block: Block) -> Iterator[Floats]:
        """In each arm."""
        label, places = model
        rows = len(block.first)
        worth, exposure = np.ones(rows), np.ones(rows)
        if model == _EARLY:
            assert block.early is not None
            labels, worth = floats(block.early), floats(~block.prior)
        elif label == "censored":
            assert block.at_risk is not None
            followed = End.of_other(block.others[places[0]], block.at_risk).followed
            exposure = np.fmax(followed.lived, SAME_TIME)
            labels = floats((followed.ending == Ending.CENSORED) & ~np.isnan(followed.lived))
        elif label == "missing":
            other = block.others[places[0]]
            labels, worth[other.excluded] = _marked(other.missing, rows), 0.0
        else:
            labels = _marked(block.others[places[0]].excluded, rows)
        link = "log" if label == "censored" else "logistic"
        basis = self._basis
        precisions = floats(
            [_INTERCEPT_PRECISION, *[_SLOPE_PRECISION] * (len(basis) - 1), _MULTIPLE_PRECISION]
        )
        for offsets, (own, sample) in zip(self.shared.by_arm(label, *places), self._arms, strict=True):
            regression = Regression(labels[own], worth[own], link, precisions, exposure=exposure[own])
            columns = OwnColumns.of(sample, basis, offsets[own] / 2)
            yield newton(regression, columns, offsets[own]).effects if len(own) else 0 * precisions

    @cached_property
    def _arms(self) -> list[tuple[Places, Sample]]:
        """Each arm's rows."""
        return [
            (own, self._sample.with_codes(take(self._sample.codes, own)))
            for own in map(np.flatnonzero, (~self.rows.treated, self.rows.treated))
        ]

    def predictors(self, model: _Model) -> Floats:
        """(arms, rows)."""
        effects, shared = self.recording.effects[model], self.shared.by_arm(model[0], *model[1])
        own = OwnColumns(self._features, self._basis.scales).predict(effects[:, :-1])
        return own + shared * (1 + effects[:, -1:] / 2)

    @cached_property
    def _sample(self) -> Sample:
        return Sample.of_block(self.rows)

    @property
    def _basis(self) -> Basis:
        assert self.recording.basis is not None
        return self.recording.basis

    @cached_property
    def _features(self) -> Features:
        return self._sample.features(self._basis)


@fused
def _against(log_odds: Floats) -> Floats:
    return np.maximum(expit(-log_odds), _LEAST_CHANCE)


@fused
def _shifts(excluded: Floats) -> Floats:
    control, treated = _against(excluded)
    return log(treated / control).clip(-_MOST_SHIFT, _MOST_SHIFT)


def _are_many(places: Places, block: Block, few: float) -> bool:
    """Whether they are more than this share of either arm."""
    listed, arms = (np.bincount(each, minlength=2) for each in (block.treated[places], block.treated))
    return bool((listed > few * arms).any())


def _marked(places: Places, rows: int) -> Floats:
    marks = np.zeros(rows)
    marks[places] = 1.0
    return marks
