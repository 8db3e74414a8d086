"""A site's part in the Score round: its own fits, one pass over every row, and some samples' figures."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from itertools import chain, zip_longest
from typing import TypeVar

import numpy as np

from fedeffect.cohort import blocks
from fedeffect.cohort.flat.encoded import EncodedCohort
from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.draft import Draft
from fedeffect.exact.maths import Floats
from fedeffect.exact.message import sha256
from fedeffect.exact.program import ONE
from fedeffect.learner.site.bias import remaining_bias
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import ScoreRequest, core_of
from fedeffect.messages.score.balance_terms import LEADING_ROWS
from fedeffect.scoring.proximal.scorer import ProximalScorer
from fedeffect.scoring.score import ablation, baseline, positivity, release, sampled_figures
from fedeffect.scoring.score.fixed_point import Integers, add_up
from fedeffect.scoring.score.fourier_sums import FourierAccumulator
from fedeffect.scoring.score.kept_predictions import KeptPredictions
from fedeffect.scoring.score.row_pass import RowPass
from fedeffect.scoring.score.row_sums import RowSums
from fedeffect.scoring.score.scores import plain_scorer
from fedeffect.scoring.score.site_models import SiteModels
from fedeffect.scoring.score.survey import Survey, take_survey
from fedeffect.scoring.score.survival import fit_hazards, survival_scorer

T = TypeVar("T")
_Job = Callable[[], list[dict[str, Integers]]]


def answer(
    request: ScoreRequest,
    cohort: EncodedCohort,
    models: SiteModels,
    limits: Limits,
    workspace: Workspace,
) -> Draft:
    survey = take_survey(request, cohort, limits, workspace)
    predictor = models.predictor
    core = sha256(core_of(request.message).encode()), cohort.coding, models.key

    def recall(name: str, make: Callable[[], T]) -> T:
        """For what depends on the rows and the models alone, and on no subgroup or modifier."""
        return workspace.memo.recall((name, core), make)

    if request.question.proxies:  # the bridges are fitted to the folds' own errors
        predictor = replace(predictor, merged=())
    proximal = (
        ProximalScorer(request, cohort, predictor, limits, models.is_unplanned)
        if request.question.proxies
        else None
    )
    scorer = proximal or plain_scorer(cohort, survey)
    if request.times:
        scorer = survival_scorer(cohort, recall("hazards", lambda: fit_hazards(predictor, cohort)), survey)
    blind = recall("barred", lambda: positivity.BlindSpots.find(request, cohort, predictor, limits))
    rows = sum(release.rows_to_spare(request.question, cohort.census, limits))
    fourier = FourierAccumulator.if_allowed(request.basis.fourier, rows, limits)
    row_pass = RowPass(
        request,
        KeptPredictions(predictor, cohort, repr(core)),
        RowSums(request, cohort.census, survey, predictor, scorer, blind),
        fourier,
        reads_all=bool(proximal or blind),
    )
    measures: dict[str, Callable[[], Floats]] = {
        "bias": lambda: recall("bias", lambda: np.array(remaining_bias(cohort, predictor))),
        "knockouts": lambda: recall(
            f"gaps {request.gaps}", lambda: ablation.measure(request, cohort, predictor)
        ),
        "baseline": lambda: recall("baseline", lambda: baseline.measure(request.encoding, cohort, predictor)),
    }
    sums = _pass_and_measures(row_pass, cohort, survey, measures)
    sums["barred by"] = blind.causes
    if proximal:
        sums["proxies"] = proximal.evidence
    draft = release.draft(request, cohort, survey, sums, limits)
    return fourier.added_to(draft) if fourier else draft


def _pass_and_measures(
    row_pass: RowPass, cohort: EncodedCohort, survey: Survey, measures: dict[str, Callable[[], Floats]]
) -> dict[str, Floats]:
    """Runs the pass over all rows, and the further `measures`, on the site's threads.

    The measures mostly hold the GIL and the pass mostly does not, so their jobs are interleaved.
    """
    runs, measured = cohort.runs(), dict[str, Floats]()

    def sum_leading() -> list[dict[str, Integers]]:
        sums, kept = row_pass.leading_sums([span for span in chain(*runs) if span[0] < LEADING_ROWS])
        measured.update(sampled_figures.measure(row_pass.request, survey, cohort.rows, kept))
        return sums

    def measure(name: str) -> list[dict[str, Integers]]:
        measured[name] = measures[name]()
        return []

    later = ([span for span in run if span[0] >= LEADING_ROWS] for run in runs)
    summing: list[_Job] = [sum_leading, *(partial(row_pass.sums, run) for run in later if run)]
    jobs: list[_Job] = [
        job
        for pair in zip_longest(summing, [partial(measure, name) for name in measures])
        for job in pair
        if job
    ]
    sums = add_up(chain.from_iterable(blocks.each(lambda job: job(), jobs, cohort.workspace)))
    return sums | {name: sums[name] / ONE for name in sums.keys() - {"gram", "balance"}} | measured
