"""Further outcomes' risks by the main outcome's score, where weights alone cannot make up for censoring."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, replace

import numpy as np

from fedeffect.cohort.model_rows import ModelRows
from fedeffect.cohort.rows import Alike, Block, Cohort
from fedeffect.exact.maths import Floats
from fedeffect.learner.interface import Fitted, SiteFit
from fedeffect.messages.learner.models import Basis
from fedeffect.messages.score.plan import Measure, ScorePlan
from fedeffect.scoring.totals.censoring import Censoring, log_hazards, with_own_index
from fedeffect.scoring.totals.measures import LEAST_RECORDED, modelled_means, tilt_sums
from fedeffect.scoring.totals.other_hazards import OtherHazard, Predictors
from fedeffect.scoring.totals.risk_scores import RiskScore, Timed
from fedeffect.scoring.totals.weighted import Named, WeightedRows
from fedeffect.support import checkpoints

_LEADING_ROWS = 1 << 16


@dataclass(frozen=True)
class OtherRisks:
    leading: Predictors
    fits: tuple[tuple[Measure, OtherHazard, RiskScore], ...]

    @classmethod
    def fit(
        cls, plan: ScorePlan, cohort: Cohort, models: SiteFit, basis: Basis, ends: Mapping[Alike, Censoring]
    ) -> "OtherRisks":
        """In `ends`, the empty key is for the outcomes whose follow-up ends with the main one's."""
        block, rows = cohort.block(0, _LEADING_ROWS, ()), cohort.read(0, _LEADING_ROWS)
        fitted = models.predict(rows)
        predictors = Predictors.of_leading(basis, rows, fitted.means)
        indices = log_hazards(fitted.means)
        end_of = {place: end for end in ends for place in end}
        fits = []
        for measure in plan.measures():
            if measure.outcome and measure.has_model:
                checkpoints.check()
                hazard = OtherHazard.fit(measure, block, predictors)
                timed, _ = _timed(measure, hazard, block, fitted, predictors, indices)
                losses = ends[end_of.get(measure.outcome - 1, ())].arms
                fits.append((measure, hazard, RiskScore.fit(measure, losses, timed)))
        return cls(predictors, tuple(fits))

    def sums(
        self, block: Block, read: ModelRows, fitted: Fitted, rows: WeightedRows
    ) -> Iterator[tuple[Measure, Named]]:
        predictors = replace(self.leading, rows=read, means=fitted.means)
        indices = log_hazards(fitted.means)
        for measure, hazard, score in self.fits:
            timed, recorded = _timed(measure, hazard, block, fitted, predictors, indices)
            outcome = replace(score.of(timed)[0], recorded=recorded)
            other = block.others[measure.outcome - 1]
            stood_for = timed.known.copy()
            stood_for[other.missing] = other.chances is not None
            stood_for[other.excluded] = False
            its = rows.shifted(other.shifts)
            sums = tilt_sums(measure, its.only(timed.known), outcome)
            yield measure, sums | modelled_means(measure, its.only(stood_for), outcome)


def _timed(
    measure: Measure,
    hazard: OtherHazard,
    block: Block,
    fitted: Fitted,
    predictors: Predictors,
    indices: Floats,
) -> tuple[Timed, Floats]:
    """The outcome, and each row's weight for having it recorded."""
    place = measure.outcome - 1
    other = block.others[place]
    known = other.is_present(len(block.first))
    recorded = known / 1.0
    if other.chances is not None:
        chance = np.where(block.treated, other.chances[1], other.chances[0])
        recorded /= np.maximum(chance, LEAST_RECORDED * measure.what.recorded)
    for places, leaving in block.leaving:
        if place in places:
            indices = with_own_index(indices, leaving)
    prospects = hazard.prospects(predictors)
    weights = fitted.weights * recorded
    return Timed(block.treated, weights, known, block.follow_up_of(place), indices, prospects), recorded
