"""A site's part in the Score round: one pass in which every cohort row is scored and summed."""

from collections.abc import Callable
from typing import TypeVar

import numpy as np

from fedeffect.estimation import blocks, nuisance
from fedeffect.estimation.cohort.encoded import EncodedCohort
from fedeffect.estimation.protocol import Draft, Limits, Workspace
from fedeffect.estimation.proximal.score import ProximalScorer
from fedeffect.estimation.request import ScoreRequest, core_of
from fedeffect.estimation.score import barred, checks, estimands, knockout, off_basis, release
from fedeffect.estimation.score.fixed import Integers, add_up
from fedeffect.estimation.score.fourier_sums import FourierSums
from fedeffect.estimation.score.scores import plain_scorer
from fedeffect.estimation.score.survey import take_survey
from fedeffect.estimation.score.survival import survival_scorer

T = TypeVar("T")


def answer(request: ScoreRequest, cohort: EncodedCohort, limits: Limits, workspace: Workspace) -> Draft:
    survey, survival = take_survey(request, cohort, limits, workspace), bool(request.times)
    core = core_of(request.message), limits, cohort.miscoded

    def recall(name: str, make: Callable[[], T]) -> T:
        """For what depends on no subgroup or modifier."""
        return workspace.memo.recall((name, core), make)

    predictor = recall("models", lambda: nuisance.correct(request.message, cohort))
    proximal = ProximalScorer(request, cohort, predictor, limits) if request.question.proxies else None
    scorer = proximal or (survival_scorer if survival else plain_scorer)(cohort, predictor, survey)
    gridded, first_rows = bool(off_basis.grids(request)), dict[int, off_basis.Scored]()
    sample = cohort.block(0, min(barred.SAMPLE_ROWS, cohort.rows))
    propensity = scorer(sample).propensity
    closed = barred.Barred.find(request.encoding, cohort.census, sample, propensity)

    fourier = FourierSums.if_allowed(request.basis.fourier, cohort.rows, limits)

    def sum_block(start: int, stop: int) -> dict[str, Integers]:
        block = cohort.block(start, stop)
        scores, sums = scorer(block), {"barred": np.zeros(2, np.int64)}
        if closed:
            unseen = closed.among(block, scores.propensity)
            scores = barred.bounded(scores, unseen, risk=request.question.outcome_type != "continuous")
            sums["barred"] = np.count_nonzero(unseen, axis=1)
        sums |= estimands.effect_sums(block, scores, survey)
        sums |= estimands.basis_sums(block, scores, request.basis, survey, start)
        sums |= checks.support_sums(block, scores, cohort.census, survival)
        if start < checks.BALANCE_ROWS:
            sums |= checks.balance_sums(block, scores, request.encoding, start)
        if fourier:
            fourier.add(block.codes, estimands.effect_scores(block, scores))
        if gridded and start < off_basis.ROWS:
            first_rows[start] = off_basis.Scored.of(
                block, estimands.effect_scores(block, scores), request.basis
            )
        return sums

    sums = add_up(blocks.each_block(sum_block, cohort.spans(), workspace))
    sums["barred by"] = closed.causes(sample, propensity).astype(float)
    if gridded:
        parts = [first_rows[start] for start in sorted(first_rows)]
        sums["off_basis"] = off_basis.measure(request, parts, survey.levelled)
    sums["bias"] = recall("bias", lambda: nuisance.remaining_bias(cohort, predictor))
    sums["knockouts"] = recall(f"gaps {request.gaps}", lambda: knockout.measure(request, cohort, predictor))
    if proximal:
        sums["proxies"] = proximal.evidence
    draft = release.draft(request, cohort, survey, sums, limits)
    return fourier.added_to(draft) if fourier else draft
