"""Secondary outcomes and negative controls, by the main outcome's doubly robust score."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field, replace

import numpy as np

from fedeffect.cohort.model_rows import ModelRows
from fedeffect.cohort.rows import Alike, Block, Cohort, FollowUp, OtherOutcome
from fedeffect.exact.maths import Floats
from fedeffect.exact.row_sums import masked_sums
from fedeffect.learner.interface import Fitted, SiteFit
from fedeffect.messages.score.plan import Measure, ScorePlan
from fedeffect.scoring.further.hazard_sums import HazardSums
from fedeffect.scoring.further.levels import HazardModel, MeanModel
from fedeffect.scoring.further.recording import Recorded, Recording
from fedeffect.scoring.totals.censoring import Censoring, log_hazards, with_own_index
from fedeffect.scoring.totals.checks import in_tails, unrecorded_sums
from fedeffect.scoring.totals.imputation import Imputation
from fedeffect.scoring.totals.measures import (
    Modelled,
    counted,
    crude_sum,
    evidence_sums,
    imbalance_sums,
    modelled_means,
    recording_weights,
    tilt_sums,
    untimed_outcome,
)
from fedeffect.scoring.totals.retention import Weighting, weightings
from fedeffect.scoring.totals.risk_scores import RiskScore, Timed
from fedeffect.scoring.totals.weighted import Named, Retention, WeightedRows, added
from fedeffect.study.conditions import Mask
from fedeffect.support import checkpoints
from fedeffect.support.caching import cached_property

_LEADING_ROWS = 1 << 16  # on which a site fits its levels


@dataclass(frozen=True)
class _TimedModel:
    hazard: HazardModel
    score: RiskScore


@dataclass(frozen=True)
class FurtherScores:
    """A site's models of every further outcome."""

    recording: Recording
    ends: Mapping[Alike, Censoring]
    """The empty key is for the outcomes whose follow-up ends with the main one's."""
    weightings: Mapping[Alike, Weighting]
    models: Mapping[Measure, MeanModel | _TimedModel]

    @classmethod
    def fit(
        cls, plan: ScorePlan, cohort: Cohort, main: SiteFit, recording: Recording, censoring: Censoring | None
    ) -> "FurtherScores":
        ends: dict[Alike, Censoring] = {}
        if censoring:
            apart = censoring.of_others(cohort, main, recording.ends, lambda rows: recording.on(rows).leaving)
            ends = {(): censoring, **apart}
        read = cohort.read(0, _LEADING_ROWS)
        leading = _Rows(
            cohort.block(0, _LEADING_ROWS, ()), main.of_rows(0, _LEADING_ROWS), recording.on(read), ends
        )
        models = {each: leading.outcome(each).fit() for each in plan.measures() if each.outcome}
        return cls(recording, ends, weightings(plan, ends) if ends else {}, models)

    def sums(
        self,
        block: Block,
        read: ModelRows,
        fitted: Fitted,
        whole: WeightedRows,
        adjusted: WeightedRows | None,
    ) -> Iterator[tuple[Measure, Named]]:
        """`whole` has the rows that are not trimmed, with the main outcome's weights for censoring.

        `adjusted` has the same under the models that also read the subgroups, if there are any.
        """
        rows = _Rows(block, fitted, self.recording.on(read), self.ends)
        retentions: dict[int, Retention] = {}
        for places, weighting in self.weightings.items():
            needed = rows.imputation(weighting.end).needed
            retentions |= dict.fromkeys(places, weighting.retention(block, needed))
        hazards = HazardSums(whole, block.at_risk)
        for measure, model in self.models.items():
            outcome = rows.outcome(measure)
            weighted = whole.weighted(fitted.own_weights.get(measure.outcome)).shifted(outcome.shifts)
            adjusting = None
            if adjusted:
                moves = adjusted.shifted(outcome.shifts).weights - whole.shifted(outcome.shifts).weights
                adjusting = replace(whole.or_in(adjusted), weights=moves)
            sums = outcome.sums(weighted, model, adjusting)
            if measure.has_hazards:
                own = weighted if outcome.chances is None else weighted.recorded(outcome.chances)
                sums = added([sums, *hazards.of(measure, outcome.listed, own, retentions.get(outcome.place))])
            yield measure, sums


@dataclass(frozen=True)
class _Rows:
    """A block, with what its further outcomes share."""

    block: Block
    fitted: Fitted
    recorded: Recorded
    ends: Mapping[Alike, Censoring]
    _imputations: dict[Alike, Imputation] = field(default_factory=dict)

    def outcome(self, measure: Measure) -> "_Outcome":
        checkpoints.check()
        return _Outcome(self, measure)

    @cached_property
    def competing(self) -> Floats:
        return self.fitted.means.get("competing", np.zeros((2, len(self.block.first))))

    def unlikely(self, plan: ScorePlan) -> Mask:
        """(arms, rows): whether each is in the widest tail of the propensity that can be barred."""
        return np.asarray(in_tails(plan, self.fitted.described)[-2])

    def indices(self, end: Alike) -> Floats:
        """What that end's model of censoring reads."""
        return with_own_index(self._log_hazards, self.recorded.leaving[end]) if end else self._log_hazards

    def imputation(self, end: Alike) -> Imputation:
        if end not in self._imputations:
            block = self.block
            assert block.at_risk is not None
            followed = block.others[end[0]].of_everyone(block.at_risk) if end else block.at_risk
            known = np.ones(len(block.first), bool)
            self._imputations[end] = self.ends[end].imputing.of(
                block.treated, self.indices(end), followed, known
            )
        return self._imputations[end]

    @cached_property
    def _log_hazards(self) -> Floats:
        return log_hazards(self.fitted.means)


class _Outcome:
    """One further outcome in a block."""

    def __init__(self, rows: _Rows, measure: Measure) -> None:
        self._rows, self._measure, self._treated = rows, measure, rows.block.treated
        self.place = place = measure.outcome - 1
        self.listed: OtherOutcome = rows.block.others[place]
        if place in rows.recorded.recording.unrecorded:
            self.listed = replace(self.listed, missing=np.arange(len(self._treated)))
        self.chances = rows.recorded.chances(place, rows.block)
        self._known = self.listed.is_present(len(self._treated))
        self._predictors = rows.recorded.shared.by_arm("outcome", place)
        self._end = next((end for end in rows.ends if place in end), ())

    @cached_property
    def shifts(self) -> Floats | None:
        return self._rows.recorded.shifts(self.place)

    def fit(self) -> MeanModel | _TimedModel:
        measure, rows = self._measure, self._rows
        if measure.outcome_plan.kind != "survival":
            return MeanModel.fit(measure, self._predictors, self._treated, self._values, self._known)
        hazard = HazardModel.fit(measure, self._predictors, rows.competing, self._treated, self._followed)
        sample = self._timed(hazard, rows.fitted.weights * self._recording_weights)
        censoring = rows.ends[self._end]
        return _TimedModel(hazard, RiskScore.fit(measure, censoring.arms, censoring.imputing, sample))

    def sums(
        self, rows: WeightedRows, model: MeanModel | _TimedModel, adjusting: WeightedRows | None
    ) -> Named:
        """All but those of its hazards. `adjusting` has what the subgroups' models add to each weight."""
        measure, known = self._measure, self._known
        scored = self._scored(model, rows.weights)
        population = rows.only(self._population)
        sums = modelled_means(measure, population, scored)
        if measure.has_imbalance:
            sums["imbalance"] = imbalance_sums(measure, population, scored)
        moves = self._rows.fitted.refinement * scored.recorded * scored.residual
        sums["evidence"] = evidence_sums(measure, rows, moves[None])
        if adjusting is not None:
            moves = adjusting.weights * scored.recorded * scored.residual
            sums["adjusted"] = evidence_sums(measure, adjusting, np.where(self._treated, moves, -moves)[None])
        sums["patients"] = rows.patients(rows.inside & known)
        if measure.plan.rows_each > 1:
            sums["absent"] = crude_sum(measure.plan, rows, ~known)
        if measure.outcome_plan.kind == "binary":
            sums["events"] = crude_sum(measure.plan, rows, known & (self._values != 0))
        if measure.outcome_plan.has_blanks:
            sums["unrecorded"] = unrecorded_sums(measure, population, known, self.chances)
        if measure.plan.has_excluded:
            sums["tails"] = masked_sums(self._rows.unlikely(measure.plan), counted(measure.plan, population))
        if measure.borrows_course:
            sums |= tilt_sums(measure, rows.only(known), scored)
        return sums

    def _scored(self, model: MeanModel | _TimedModel, weights: Floats) -> Modelled:
        if isinstance(model, MeanModel):
            means = model.means(self._predictors)
            return untimed_outcome(
                self._measure.outcome_plan, self._treated, self._values, self._known, means, self.chances
            )
        timed = self._timed(model.hazard, weights * self._recording_weights)
        scored = model.score.of(timed, self._rows.imputation(self._end))
        return replace(scored, recorded=self._recording_weights)

    def _timed(self, hazard: HazardModel, weights: Floats) -> Timed:
        prospects = hazard.prospects(self._predictors, self._rows.competing)
        return Timed(
            self._treated, weights, self._known, self._followed, self._rows.indices(self._end), prospects
        )

    @property
    def _population(self) -> Mask:
        """Those who are at risk, and have it recorded or are stood for by others."""
        if self.chances is None:
            return self._known
        at_risk = np.ones(len(self._treated), bool)
        at_risk[self.listed.excluded] = False
        return at_risk

    @cached_property
    def _recording_weights(self) -> Floats:
        return recording_weights(self._measure.outcome_plan, self._treated, self._known, self.chances)

    @cached_property
    def _values(self) -> Floats:
        values = np.zeros(len(self._treated))
        values[self.listed.rows] = self.listed.values
        return values

    @cached_property
    def _followed(self) -> FollowUp:
        return self._rows.block.follow_up_of(self.place)
