"""Weights that let the rows in which a further outcome is recorded stand for those in which it is blank.

Each site fits its own logistic model of being recorded, for each such outcome and arm, on the covariates. It
does likewise for being censored, where a timed outcome's follow-up does not end with the main outcome's.
Where many had an outcome before, and so are left out of it, it corrects the propensity for those who remain.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from functools import partial
from itertools import pairwise

import numpy as np

from fedeffect.cohort.blocks import Span
from fedeffect.cohort.model_rows import ModelRows
from fedeffect.cohort.rows import Alike, Block, Cohort, Ending, FollowUp, OtherOutcome, Places
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.maths import Floats, expit, floats, logit
from fedeffect.learner.interface import SiteFit
from fedeffect.learner.site.own_effects import OwnColumns, Regression, newton
from fedeffect.learner.site.passes import Sample
from fedeffect.messages.learner.fixed_terms import linear_terms
from fedeffect.messages.learner.models import Basis
from fedeffect.messages.learner.regressions import Problem
from fedeffect.messages.learner.terms import DesignColumns
from fedeffect.study.conditions import Mask
from fedeffect.support import checkpoints

_PAGE_ROWS = 1 << 16
_FEW_BLANK = 0.005  # of the rows: too few to bias an estimate
_FEW_EXCLUDED = 0.01
_INTERCEPT_PRECISION = 0.1
_SLOPE_PRECISION = 0.25
_LEAST_CHANCE = 1e-6
_LEAVING_PRECISION = _SHIFT_PRECISION = 10.0
_SAME_TIME = 0.002  # of the horizon, which allows for rounding
_LEAST_SEEN = 0.25  # of an outcome's losses, for another's model of loss to serve it
_ENDS_COMPARED = 4  # the latest, so that the work is linear in the outcomes


def linear_basis(problem: Problem) -> Basis:
    design = DesignColumns(problem.covariates)
    return Basis.of(design, [(), *linear_terms(design)])


@dataclass(frozen=True)
class WithRecording:
    """A cohort whose further outcomes have those weights."""

    cohort: Cohort
    basis: Basis
    effects: dict[int, Floats]
    leaving: dict[Alike, Floats]
    """Each is (arms, columns), by the outcome's place."""
    unrecorded: dict[int, int]
    """For an outcome that some arm has no record of: that arm's patients. The other arm would have
    nobody to be compared with, so the outcome counts as missing in both."""
    shifts: dict[int, Floats]
    """(1, columns), for `OtherOutcome.shifts`."""

    @classmethod
    def fit(cls, cohort: Cohort, basis: Basis, models: SiteFit) -> "WithRecording":
        stop = min(cohort.rows, _PAGE_ROWS)
        block = cohort.block(0, stop)
        places = [at for at, each in enumerate(block.others) if _FEW_BLANK * stop < len(each.missing) < stop]
        censored = _censored_apart(block)
        thinned = [at for at, each in enumerate(block.others) if _FEW_EXCLUDED * stop < len(each.excluded)]
        if not (places or censored or thinned):
            return cls(cohort, basis, {}, {}, {}, {})
        unrecorded = {}
        for place in places:
            recorded = _recorded(block, place)
            blank = [arm for arm in (~block.treated, block.treated) if arm.any() and not recorded[arm].any()]
            if blank:
                unrecorded[place] = int(np.count_nonzero(blank[0] & block.first))

        count = -(-cohort.rows // _PAGE_ROWS)
        effects = {place: np.zeros((2, len(basis) + 1)) for place in places if place not in unrecorded}
        leaving = {alike: np.zeros((2, len(basis) + 1)) for alike in censored}
        shifts = {place: np.zeros((1, len(basis) + 1)) for place in thinned}
        for span in pairwise(cohort.rows * at // count for at in range(count + 1)):
            checkpoints.check()
            sample = Sample.of_block(read := cohort.read(*span))
            page = _Page(cohort.block(*span), sample, _columns(sample, basis))
            for place in effects:
                effects[place] += page.recording(place) / count
            for alike in leaving:
                leaving[alike] += page.leaving(alike[0]) / count
            for place, shift in page.shifts(thinned, models.predict(read).propensity) if thinned else ():
                shifts[place] += shift / count
        return cls(cohort, basis, effects, leaving, unrecorded, shifts)

    @property
    def rows(self) -> int:
        return self.cohort.rows

    @property
    def workspace(self) -> Workspace:
        return self.cohort.workspace

    def runs(self) -> list[list[Span]]:
        return self.cohort.runs()

    def read(self, start: int, stop: int) -> ModelRows:
        return self.cohort.read(start, stop)

    def block(self, start: int, stop: int, only: Iterable[int] | None = None) -> Block:
        block = self.cohort.block(start, stop, only)
        if not (self.effects or self.leaving or self.unrecorded or self.shifts):
            return block
        columns = _columns(Sample.of_block(self.read(start, stop)), self.basis)

        def predicted(effects: Floats) -> Floats:
            control, treated = columns.predict(effects)
            return np.where(block.treated, treated, control)

        others = list(block.others)
        for place, effects in self.effects.items():
            chances = np.maximum(expit(columns.predict(effects)), _LEAST_CHANCE)
            others[place] = replace(others[place], chances=chances)
        for place, effects in self.shifts.items():
            others[place] = replace(others[place], shifts=partial(columns.predict, effects))
        for place in self.unrecorded:
            others[place] = replace(others[place], missing=np.arange(len(block.first)))
        leaving = tuple((places, predicted(effects)) for places, effects in self.leaving.items())
        return replace(block, others=tuple(others), leaving=leaving)


@dataclass(frozen=True)
class _Page:
    """Some rows. Each model is the mean of all the pages' fits."""

    block: Block
    sample: Sample
    columns: OwnColumns

    def recording(self, place: int) -> Floats:
        return self._fitted(self.sample, _recorded(self.block, place), "logistic", _SLOPE_PRECISION)

    def leaving(self, place: int) -> Floats:
        assert self.block.at_risk is not None
        followed = _End.of_other(self.block.others[place], self.block.at_risk).followed
        exposed = replace(self.sample, exposure=np.fmax(followed.lived, _SAME_TIME))
        is_lost = (followed.ending == Ending.CENSORED) & ~np.isnan(followed.lived)
        return self._fitted(exposed, floats(is_lost), "log", _LEAVING_PRECISION)

    def shifts(self, places: Iterable[int], propensity: Floats) -> Iterator[tuple[int, Floats]]:
        """The propensity is refitted on those at risk, less its refit on everyone."""
        offsets = logit(propensity.clip(_LEAST_CHANCE, 1 - _LEAST_CHANCE))

        def without(excluded: Places) -> Floats:
            kept = np.ones(len(offsets))
            kept[excluded] = 0.0
            model = Regression(
                floats(self.block.treated), kept, "logistic", self._precisions(_SHIFT_PRECISION)
            )
            return newton(self.sample, model, self.columns, offsets).effects

        everyone = without(np.zeros(0, np.intp))
        return ((place, without(self.block.others[place].excluded) - everyone) for place in places)

    def _precisions(self, of_slopes: float) -> Floats:
        return np.append(_INTERCEPT_PRECISION, np.full(len(self.columns.scales) - 1, of_slopes))

    def _fitted(self, rows: Sample, labels: Floats, link: str, precision: float) -> Floats:
        precisions = self._precisions(precision)
        by_arm = [Regression(labels, floats(self.block.treated == arm), link, precisions) for arm in (0, 1)]
        return floats([newton(rows, each, self.columns, np.zeros(rows.rows)).effects for each in by_arm])


def _recorded(block: Block, place: int) -> Floats:
    recorded = np.ones(len(block.first))
    recorded[block.others[place].missing] = 0.0
    return recorded


class _End:
    """Where one outcome's follow-up ends, and the further outcomes that share that end."""

    def __init__(self, followed: FollowUp, comparable: Mask, at_risk: FollowUp) -> None:
        self.followed = followed
        self.places: list[int] = []
        self._comparable = comparable
        self._lost = at_risk.ending == Ending.CENSORED
        self._unlisted = self._disagreeing(at_risk, slice(None))

    @classmethod
    def of_other(cls, other: OtherOutcome, at_risk: FollowUp) -> "_End":
        followed = other.of_everyone(at_risk)
        followed.lived[other.missing] = np.nan  # which agrees with no time
        return cls(followed, np.ones(len(followed.lived), bool), at_risk)

    def suits(self, other: OtherOutcome) -> bool:
        assert other.follow_up is not None
        apart = self._unlisted.copy()
        apart[other.rows] = self._disagreeing(other.follow_up, other.rows)
        apart[other.missing] = False
        # An outcome that nearly everyone soon has can say little of who is lost later.
        lost = self._lost.copy()
        lost[other.rows] = other.follow_up.ending == Ending.CENSORED
        lost[other.missing] = False
        seen = np.count_nonzero(lost & ((self.followed.ending == Ending.CENSORED) | ~self._comparable))
        return bool(
            np.count_nonzero(apart) <= _FEW_BLANK * len(apart) and seen >= _LEAST_SEEN * lost.sum() - 1
        )

    def _disagreeing(self, other: FollowUp, rows: Places | slice) -> Mask:
        """Whether one is censored while the other is still followed, or `other` is censored at this event."""
        longer = other.lived - self.followed.lived[rows]
        is_censored = self.followed.ending[rows] == Ending.CENSORED
        other_is_censored = other.ending == Ending.CENSORED
        ends_first = (~is_censored & (longer > _SAME_TIME)) | (~other_is_censored & (longer <= _SAME_TIME))
        together = is_censored & (np.abs(longer) <= _SAME_TIME)
        agrees = ends_first | together | ~(is_censored | other_is_censored)
        return np.asarray(~agrees & self._comparable[rows])


def _censored_apart(block: Block) -> list[Alike]:
    """The outcomes whose follow-up often does not end with the main one's."""
    if block.at_risk is None:
        return []
    comparable = block.known if block.excluded is None else block.known & ~block.excluded
    main = _End(FollowUp(block.outcome, block.ending), comparable, block.at_risk)
    ends: list[_End] = []
    for place, other in enumerate(block.others):
        if other.follow_up is None or main.suits(other):
            continue
        end = next((each for each in ends[-_ENDS_COMPARED:] if each.suits(other)), None)
        if end is None:
            end = _End.of_other(other, block.at_risk)
            ends.append(end)
        end.places.append(place)
    return [tuple(end.places) for end in ends]


def _columns(sample: Sample, basis: Basis) -> OwnColumns:
    return OwnColumns.of(sample.features(basis), basis, np.zeros(sample.rows))
