"""From a block's predictions to its sums over every row, in one traced function that the kernels run."""

from dataclasses import dataclass

import numpy as np

from fedeffect.cohort.flat.selection import Census
from fedeffect.cohort.rows import Block
from fedeffect.exact.maths import Floats
from fedeffect.exact.rows import Shorts
from fedeffect.exact.tracing import Arrays, Outputs, runs, total
from fedeffect.learner.site.predictor import Predictor
from fedeffect.messages.request import ScoreRequest
from fedeffect.messages.score.basis import UNIT
from fedeffect.scoring.score import checks, estimands
from fedeffect.scoring.score.fixed_point import Integers
from fedeffect.scoring.score.positivity import BlindSpots, bounded, unseen_share
from fedeffect.scoring.score.scores import Means, Scorer, in_own_arm
from fedeffect.scoring.score.survey import Survey
from fedeffect.scoring.score.traced import BlockFunction, row_inputs


@dataclass(frozen=True)
class Scored:
    """What is kept of each row, for the sums that need several rows at once."""

    psi: Shorts
    effect: Floats  # its score
    variance: Floats  # that the models expect of the score
    weight: Floats  # in the row's own arm
    propensity: Floats


class RowSums:
    def __init__(
        self,
        request: ScoreRequest,
        census: Census,
        survey: Survey,
        predictor: Predictor,
        scorer: Scorer,
        blind: BlindSpots,
    ) -> None:
        self._request, self._census, self._survey, self._scorer = request, census, survey, scorer
        self._predictor, self._blind = predictor, blind
        self._traced = BlockFunction(self._outputs)

    def __call__(self, block: Block, packed: Shorts) -> tuple[dict[str, Integers], Floats]:
        """The sums, and each row's score."""
        found = self._traced(self._inputs(block, packed), only=("effect",))
        return _sums(found), found.kept["effect"]

    def with_rows(self, block: Block, packed: Shorts) -> tuple[dict[str, Integers], Scored]:
        found = self._traced(self._inputs(block, packed))
        return _sums(found), Scored(**found.kept_short, **found.kept)

    def _inputs(self, block: Block, packed: Shorts) -> Arrays:
        """Blocks in which no patient has two rows get a shorter program, with the same results."""
        inputs = row_inputs(block, {}) | {"packed": packed}
        inputs["codes"] = block.codes[self._request.basis.covariates]
        if self._blind:
            means = self._predictor.means(packed)
            inputs["unseen"] = self._blind.closed.among(block, means["treatment"])
            inputs["stretches"] = self._blind.unobserved.among(block, means)
        if not block.first.all():
            inputs["last"] = np.append(block.first[1:], True)
        return inputs

    def _outputs(self, block: Block, _: Means, rows: Arrays) -> Outputs:
        request, basis, means = self._request, self._request.basis, self._predictor.means(rows["packed"])
        scores, unseen = self._scorer(block, means), np.zeros((3, 1))
        if self._blind:
            risk = request.question.outcome_type != "continuous"
            scores = bounded(scores, rows["unseen"], rows["stretches"], risk=risk)
            unseen = np.vstack([rows["unseen"], unseen_share(scores, rows["stretches"])])

        def by_patient(values: Floats) -> Floats:
            """Each patient's total, so that variances are clustered."""
            return runs(values, rows["last"]) if "last" in rows else values

        effect = estimands.effect_scores(block, scores)
        codes = dict(zip(basis.covariates, rows["codes"], strict=True))
        psi = basis.units(codes, block.subgroups, self._survey.levelled, self._survey.scarce)
        summed = estimands.effect_terms(block, scores, self._survey, by_patient)
        summed |= checks.support_terms(block, scores, self._census, by_patient, survival=bool(request.times))
        summed |= {
            "barred": unseen,
            "vectors": psi * (np.vstack([effect, scores.outcome.bias]) * (1 / UNIT))[:, None],
        }
        kept = {
            "effect": effect,
            "variance": total(scores.inverse * scores.outcome.variance, 0),
            "weight": in_own_arm(scores.inverse, block.treated),
            "propensity": scores.propensity,
        }
        return Outputs(summed, kept, {"psi": psi}, crossed=psi)


def _sums(found: Outputs) -> dict[str, Integers]:
    return {**found.summed, "gram": found.crossed}
