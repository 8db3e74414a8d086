"""A site's models of censoring, and the main outcome's score with them.

Censoring is modelled at each site, since each has its own reasons for losing patients. The outcome's hazards
come from the shared models, so they are as good at a site of ten patients as at one of a million.
journal/unequal-follow-up.md has the trials.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from itertools import chain

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.model_rows import ModelRows
from fedeffect.cohort.rows import Alike, Block, Cohort, Ending, FollowUp
from fedeffect.exact.fused import fused
from fedeffect.exact.maths import Floats, exp, floats, total
from fedeffect.learner.interface import Fitted, SiteFit
from fedeffect.messages.learner.regressions import EVENT
from fedeffect.messages.score.plan import Measure, ScorePlan
from fedeffect.scoring.totals import hazards
from fedeffect.scoring.totals.clock import Clock
from fedeffect.scoring.totals.hazards import CELLS, EDGE_CELLS, Hazard
from fedeffect.scoring.totals.imputation import Imputing
from fedeffect.scoring.totals.intervals import MOST_RAISED, Uncensored
from fedeffect.scoring.totals.loss import Loss, surviving
from fedeffect.scoring.totals.measures import Modelled
from fedeffect.scoring.totals.prospects import Prospects, on_scale, stretch
from fedeffect.scoring.totals.risk_scores import RiskScore, Timed
from fedeffect.study.conditions import Mask

_PAGE_ROWS = 1 << 15
_LEAST_LOSS = 0.02
"""A hazard of censoring that is as good as none. The log of a far smaller one would sway every fit on it."""
_LAST, _STRUCK, _IN_ARM, _COUNT, _INDICES = *range(4), slice(4, None)  # what an `_ArmFit` is told of a row
_CENSORED, _EVENT = 0, 1  # their places among the `log_hazards`


def log_hazards(means: Mapping[str, Floats]) -> Floats:
    """(causes, arms, rows), for censoring, the event and any competing one. The log of exposure follows."""
    return _log_hazards(*(means[name] for name in ("censored", EVENT, "competing") if name in means))


@fused
def _log_hazards(*by_cause: Floats) -> Floats:
    rates = np.stack([np.maximum(by_cause[_CENSORED], _LEAST_LOSS), *by_cause[1:]])
    leaving = np.maximum(total(rates, 0), 1e-6)
    lived = (1 - exp(-leaving)) / leaving
    return hazards.implied_log_hazards(rates * lived, lived)


class _ArmFit:
    """One arm's Cox model, as the mean of its pages' models.

    It needs every row, since hazard ratios and curves rest on its weights alone.
    """

    def __init__(self) -> None:
        self.leading = np.zeros((0, 0))
        self._waiting: list[Floats] = []
        self._sizes: list[int] = []
        self._pages: list[Hazard] = []

    def add(self, columns: Floats) -> None:
        if sum(part.shape[1] for part in self._waiting) >= _PAGE_ROWS:
            self._fit_page()
        self._waiting.append(columns)

    def loss(self, clock: Clock) -> Loss:
        self._fit_page()
        shares = floats(self._sizes) / sum(self._sizes)
        slopes = total(floats([page.slopes for page in self._pages]) * shares[:, None, None], 0)
        baseline = total(floats([page.baseline for page in self._pages]) * shares[:, None], 0)
        crude = total(floats([page.crude for page in self._pages]) * shares[:, None], 0)
        hazard = replace(self._pages[0], slopes=slopes, baseline=baseline, crude=crude)
        return Loss.of(hazard, clock, self.leading[_INDICES], self.leading[_IN_ARM])

    def _fit_page(self) -> None:
        columns, self._waiting = np.hstack(self._waiting), []
        if not self._pages:
            self.leading = columns[:, :_PAGE_ROWS]
        first = self._pages[0] if self._pages else None
        last, struck = columns[_LAST].astype(np.intp), columns[_STRUCK] > 0
        page = hazards.fit_hazard(columns[_INDICES], last, struck, _CENSORED, first, columns[_COUNT])
        self._pages.append(page)
        self._sizes.append(max(len(last), 1))


def _endings(lived: Floats, known: Mask, ending: NDArray[np.uint8]) -> Floats:
    last = hazards.last_at_risk_of_censoring(hazards.cells_of(lived, known), ending)
    return floats([last, ending == Ending.CENSORED])


def _by_arm(
    endings: Floats, fitted: Fitted, indices: Floats, treated: Mask, counted: Mask | bool
) -> list[Floats]:
    """What each arm's fit is told of its rows."""
    weights = fitted.weights, fitted.stands_for
    return [
        np.vstack([endings, *weights, indices[:, arm]]).compress(counted & (treated == arm), axis=1)
        for arm in (0, 1)
    ]


@dataclass(frozen=True)
class Censoring:
    """A site's Cox model of censoring in each arm."""

    arms: tuple[Loss, ...]
    imputing: Imputing
    clock: Clock
    patient_scale: Floats
    levels: Floats
    """In each arm, the factor with which hazards on that scale give as many events as the models' do."""
    score: RiskScore

    @classmethod
    def fit(cls, cohort: Cohort, models: SiteFit, plan: ScorePlan) -> "Censoring":
        leading = cohort.block(0, _PAGE_ROWS, ())
        clock = Clock.of(leading.outcome, leading.ending == Ending.EVENT)
        fits = _ArmFit(), _ArmFit()

        def of_block(start: int, stop: int, fitted: Fitted) -> list[Floats]:
            block = cohort.block(start, stop, ())
            endings = _endings(block.outcome, block.known, block.ending)
            return _by_arm(endings, fitted, log_hazards(fitted.means), block.treated, True)

        for by_arm in models.each(of_block, cohort.spans()):
            for fit, columns in zip(fits, by_arm, strict=True):
                fit.add(columns)
        scale = floats(plan.patient_scale)
        arms = tuple(fit.loss(clock) for fit in fits)
        levels = floats(
            [
                _level(fit.leading[_INDICES], fit.leading[_LAST] / CELLS, scale[arm])
                for arm, fit in enumerate(fits)
            ]
        )
        sample = _timed(leading, models.of_rows(0, _PAGE_ROWS), scale, levels)
        imputing = Imputing(arms)
        return cls(arms, imputing, clock, scale, levels, RiskScore.fit(plan.headline, arms, imputing, sample))

    def of_others(
        self,
        cohort: Cohort,
        models: SiteFit,
        ends: Sequence[Alike],
        leaving: Callable[[ModelRows], Mapping[Alike, Floats]],
    ) -> "dict[Alike, Censoring]":
        """For the further outcomes whose follow-up has its own end, given rows' log hazards of each end."""
        fits = {places: (_ArmFit(), _ArmFit()) for places in ends}

        def of_block(start: int, stop: int, fitted: Fitted) -> list[tuple[_ArmFit, Floats]]:
            block, usual = cohort.block(start, stop, ()), log_hazards(fitted.means)
            assert block.at_risk is not None
            told: list[tuple[_ArmFit, Floats]] = []
            for places, own_index in leaving(cohort.read(start, stop)).items():
                first = block.others[places[0]]
                followed = first.of_everyone(block.at_risk)
                recorded = np.ones(len(own_index), bool)
                recorded[first.missing] = False
                endings = _endings(followed.lived, recorded, followed.ending)
                by_arm = _by_arm(endings, fitted, with_own_index(usual, own_index), block.treated, recorded)
                told += zip(fits[places], by_arm, strict=True)
            return told

        for fit, columns in chain.from_iterable(models.each(of_block, cohort.spans())) if fits else ():
            fit.add(columns)
        losses = {places: tuple(fit.loss(self.clock) for fit in arms) for places, arms in fits.items()}
        return {places: replace(self, arms=arms, imputing=Imputing(arms)) for places, arms in losses.items()}

    def evening(self, measure: Measure) -> Floats:
        """(arms, intervals): weights that give the site the same share of both arms' patients at risk.

        Otherwise a risky hospital that follows one arm for less time makes that arm's late hazard look low.
        """
        followed = floats([arm.usual for arm in self.arms]) / measure.uncensored
        return _represented(followed) / followed

    def uncensored(self, evening: Floats) -> Uncensored:
        usual = surviving(floats([arm.hazard.usual[:-1] for arm in self.arms]))
        raised = evening.repeat(np.diff(EDGE_CELLS), axis=1)
        return Uncensored(self.clock, usual * raised, raised)

    def prospects(self, block: Block, fitted: Fitted) -> Prospects:
        return _timed(block, fitted, self.patient_scale, self.levels).prospects

    def scores(self, block: Block, fitted: Fitted) -> tuple[Modelled, Floats]:
        """The main outcome, and the weight that each row needs in each interval."""
        timed = _timed(block, fitted, self.patient_scale, self.levels)
        imputation = self.imputing.of(block.treated, timed.indices, timed.followed, block.known)
        return self.score.of(timed, imputation), imputation.needed


def with_own_index(indices: Floats, leaving: Floats) -> Floats:
    """The `log_hazards`, for an outcome that has this one of censoring."""
    indices = indices.copy()
    indices[_CENSORED] = leaving
    return indices


def _represented(followed: Floats) -> Floats:
    return np.minimum(MOST_RAISED * followed.min(axis=0), 1.0)


def _timed(block: Block, fitted: Fitted, scale: Floats, levels: Floats) -> Timed:
    indices = log_hazards(fitted.means)
    by_arm = [_hazards(indices[:, arm], np.diff(scale[arm])[:, None], levels[arm]) for arm in (0, 1)]
    event, competing = map(np.stack, zip(*by_arm, strict=True))
    followed = FollowUp(block.outcome, block.ending)
    return Timed(
        block.treated, fitted.weights, block.known, followed, indices, Prospects(event, competing, scale)
    )


@fused
def _hazards(indices: Floats, steps: Floats, level: float) -> tuple[Floats, Floats]:
    """Those of `Prospects` in one arm, from hazards that are constant in plain time."""
    plain = exp(indices[:-1])
    return plain[_EVENT] * level / stretch(total(plain, 0), steps), plain[-1] * (len(plain) > _EVENT + 1)


def _level(indices: Floats, lived: Floats, scale: Floats) -> float:
    in_plain_time = total(exp(indices[_EVENT]) * lived)
    event, _ = _hazards(indices, np.diff(scale)[:, None], 1.0)
    scaled = total(event * on_scale(np.zeros(len(lived), bool), lived, floats([scale, scale])))
    return float((in_plain_time + 1e-9) / (scaled + 1e-9))
