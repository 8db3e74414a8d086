"""A site's model of a further outcome's hazard: a Poisson regression on its leading rows."""

from collections.abc import Mapping
from dataclasses import dataclass, replace

import numpy as np

from fedeffect.cohort.model_rows import ModelRows
from fedeffect.cohort.rows import Block, Ending, FollowUp
from fedeffect.exact.features import FULL_SCALE
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Floats, exp, floats, log, total
from fedeffect.learner.site.own_effects import OwnColumns, Regression, newton
from fedeffect.learner.site.passes import Sample
from fedeffect.messages.learner.models import Basis
from fedeffect.messages.learner.regressions import EVENT
from fedeffect.messages.score.plan import Measure
from fedeffect.scoring.totals.measures import WIDTHS
from fedeffect.scoring.totals.prospects import Prospects, on_scale
from fedeffect.study.conditions import Mask
from fedeffect.support.caching import cached_property

_SLOPE_PRECISION = 10.0  # or the number of columns, so that many cannot together fit chance
_LIKE_THE_MAIN = 0.5
"""The prior slope on the main outcome's log hazard: midway between an unrelated outcome and a like one."""
_FEWEST_EVENTS = 5  # with fewer, the slopes would hardly leave their prior
_SITE_PRIOR, _ARM_PRIOR = 1.0, 5.0
"""The events that a site's level is drawn towards the network's by, and an arm's towards its site's."""
_MOST_LOG_RATIO = 5.0


@dataclass(frozen=True)
class Predictors:
    """Some rows' covariates, and their hazard of the main outcome."""

    basis: Basis
    rows: ModelRows
    means: Mapping[str, Floats]
    centre: float  # of that hazard's log

    @classmethod
    def of_leading(cls, basis: Basis, rows: ModelRows, means: Mapping[str, Floats]) -> "Predictors":
        logs = log(means[EVENT][0] + 1e-9)
        return cls(basis, rows, means, float(total(logs)) / len(logs))

    def fit(self, had_event: Mask, exposure: Floats) -> Floats:
        """The slopes of a log hazard, within the arms."""
        events = int(np.count_nonzero(had_event))
        prior = np.append(np.zeros(len(self.basis)), _LIKE_THE_MAIN)
        if events < _FEWEST_EVENTS:
            return prior
        plain = self._columns
        arm = (self._sample.signs * FULL_SCALE).astype(np.int8)
        columns = OwnColumns(np.vstack([plain.features, arm]), np.append(plain.scales, 1.0))
        precisions = np.full(len(columns.scales), max(_SLOPE_PRECISION, len(columns.scales)))
        precisions[0] = _SITE_PRIOR
        regression = Regression(floats(had_event), np.ones(len(exposure)), "log", floats(precisions))
        offset = plain.predict(prior[None])[0] + log(events / (dot(exposure, self.ratios(prior)) + 1e-9))
        fit = newton(replace(self._sample, exposure=exposure), regression, columns, offset)
        return prior + fit.effects[:-1]

    def ratios(self, slopes: Floats) -> Floats:
        """Each row's hazard, over a usual one."""
        return exp(self._columns.predict(slopes[None])[0].clip(-_MOST_LOG_RATIO, _MOST_LOG_RATIO))

    @cached_property
    def _sample(self) -> Sample:
        return Sample.of_block(self.rows)

    @cached_property
    def _columns(self) -> OwnColumns:
        main = log(self.means[EVENT][0] + 1e-9) - self.centre
        return OwnColumns.of(self._sample.features(self.basis), self.basis, main)


@dataclass(frozen=True)
class OtherHazard:
    slopes: Floats
    levels: Floats
    """(event and competing event, arms). The latter is a multiple of the main outcome's competing hazard."""
    scale: Floats

    @classmethod
    def fit(cls, measure: Measure, block: Block, predictors: Predictors) -> "OtherHazard":
        followed = block.follow_up_of(measure.outcome - 1)
        scale = floats(measure.what.patient_scale or ())
        exposure = np.where(
            block.treated, on_scale(followed.lived, scale[1]), on_scale(followed.lived, scale[0])
        )
        slopes = predictors.fit(followed.ending == Ending.EVENT, exposure)
        uncensored = measure.uncensored
        usual = measure.what.rate * dot(uncensored, WIDTHS) / dot(uncensored, np.diff(scale))
        guess = cls(slopes, floats([usual, np.ones(2)]), scale)
        return replace(guess, levels=guess.levels * guess._corrections(block.treated, followed, predictors))

    def prospects(self, predictors: Predictors) -> tuple[Prospects, ...]:
        """In each arm."""
        ratios = predictors.ratios(self.slopes)
        competing = predictors.means.get("competing", np.zeros((2, len(ratios)))) * self.levels[1, :, None]
        return tuple(
            Prospects(ratios * self.levels[0, arm], competing[arm], self.scale[arm]) for arm in (0, 1)
        )

    def _corrections(self, treated: Mask, followed: FollowUp, predictors: Predictors) -> Floats:
        seen, expected = np.empty((2, 2, 2))
        for arm, prospects in enumerate(self.prospects(predictors)):
            rows = np.flatnonzero(treated == bool(arm))
            own, lived = prospects.take(rows), followed.lived[rows]
            seen[:, arm] = np.bincount(followed.ending[rows], minlength=2)[:2]
            expected[:, arm] = total([own.expected(lived), own.competing * lived])
        of_site = ((total(seen) + _SITE_PRIOR) / (total(expected) + _SITE_PRIOR))[:, None]
        return floats(of_site * (seen + _ARM_PRIOR) / (of_site * expected + _ARM_PRIOR))
