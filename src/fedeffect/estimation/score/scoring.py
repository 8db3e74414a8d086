"""A site's part in the Score round: one pass in which every cohort row is scored and summed."""

from collections.abc import Callable
from typing import TypeVar

import numpy as np

from fedeffect.estimation import blocks, nuisance
from fedeffect.estimation.cohort.encoded import EncodedCohort
from fedeffect.estimation.protocol import Draft, Limits, Workspace
from fedeffect.estimation.proximal.score import ProximalScorer
from fedeffect.estimation.request import ScoreRequest, core_of
from fedeffect.estimation.score import barred, baseline, checks, knockout, leading, release
from fedeffect.estimation.score.fixed import Integers, add_up
from fedeffect.estimation.score.fourier_sums import FourierSums
from fedeffect.estimation.score.kept_predictions import KeptPredictions
from fedeffect.estimation.score.row_sums import RowSums
from fedeffect.estimation.score.scores import plain_scorer
from fedeffect.estimation.score.survey import take_survey
from fedeffect.estimation.score.survival import fit_hazards, survival_scorer
from fedeffect.exact.maths import Floats
from fedeffect.exact.program import ONE
from fedeffect.exact.whole import gram

T = TypeVar("T")


def answer(request: ScoreRequest, cohort: EncodedCohort, limits: Limits, workspace: Workspace) -> Draft:
    survey = take_survey(request, cohort, limits, workspace)
    core = core_of(request.message), limits, tuple(sorted(cohort.miscoded))

    def recall(name: str, make: Callable[[], T]) -> T:
        """For what depends on no subgroup or modifier."""
        return workspace.memo.recall((name, core), make)

    predictor = recall("models", lambda: nuisance.correct(request.message, cohort))
    proximal = ProximalScorer(request, cohort, predictor, limits) if request.question.proxies else None
    scorer = proximal or plain_scorer(cohort, survey)
    if request.times:
        scorer = survival_scorer(cohort, recall("hazards", lambda: fit_hazards(predictor, cohort)), survey)
    closed, causes = recall("barred", lambda: _barred(request, cohort, predictor))
    row_sums, first_rows = RowSums(request, cohort.census, survey, scorer, closed), {}
    kept = KeptPredictions(predictor, cohort, repr(core))
    in_bases = sorted({*request.basis.covariates, *(axis.source for axis in request.basis.fourier.axes)})
    fourier = FourierSums.if_allowed(request.basis.fourier, cohort.rows, limits)

    def sum_block(start: int, stop: int) -> dict[str, Integers]:
        reads_all = proximal or closed or start < leading.ROWS
        block, predictions = kept.block(start, stop, None if reads_all else in_bases)
        sums, scored = row_sums(block, predictions.means)
        sums["gram"] = gram(scored.psi)
        if fourier:
            fourier.add(block.codes, scored.effect)
        if start < leading.ROWS:
            sums["balance"] = checks.balance_sums(
                block, scored.weight, request.encoding, leading.ROWS - start
            )
            first_rows[start] = leading.kept(block, scored, request)
        return sums

    sums = add_up(blocks.each_block(sum_block, cohort.spans(), workspace))
    sums |= {name: sums[name] / ONE for name in sums.keys() - {"gram", "balance"}}
    sums |= leading.measure(request, survey, cohort.rows, [first_rows[start] for start in sorted(first_rows)])
    sums["barred by"] = causes
    sums["bias"] = recall("bias", lambda: np.array(nuisance.remaining_bias(cohort, predictor)))
    sums["knockouts"] = recall(f"gaps {request.gaps}", lambda: knockout.measure(request, cohort, predictor))
    sums["baseline"] = recall("baseline", lambda: baseline.measure(request.encoding, cohort, predictor))
    if proximal:
        sums["proxies"] = proximal.evidence
    draft = release.draft(request, cohort, survey, sums, limits)
    return fourier.added_to(draft) if fourier else draft


def _barred(
    request: ScoreRequest, cohort: EncodedCohort, predictor: nuisance.Predictor
) -> tuple[barred.Barred, Floats]:
    sample = cohort.block(0, min(barred.SAMPLE_ROWS, cohort.rows))
    propensity = predictor.predict(sample.labelled(cohort.models)).means["treatment"]
    closed = barred.Barred.find(request.encoding, cohort.census, sample, propensity)
    return closed, closed.causes(sample, propensity).astype(float)
