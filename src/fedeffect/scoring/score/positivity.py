"""Finds patients whom nobody treats, or everybody does, and allows for what their effect could be.

For them one arm's outcome is never seen, and the models can only guess it. The guess stays in the estimate,
but the interval allows for any value that the outcome can take, which is Manski's bound. So it holds the
whole cohort's effect, as a subgroup's holds the subgroup's. The overlap population gives them no weight.

A site looks along every covariate, since a smooth model can miss a rule such as "never over 85", and along
the fitted propensity, which finds combinations. An arm is *closed* to the patients so found.

journal/no-overlap.md gives the reason for _CLIPPED_SHARE.
"""

from dataclasses import dataclass, replace

import numpy as np

from fedeffect.cohort.flat.encoded import EncodedCohort
from fedeffect.cohort.flat.selection import Census
from fedeffect.cohort.rows import Block
from fedeffect.disclosure.decisions import counted_by
from fedeffect.exact.maths import Floats
from fedeffect.exact.message import sha256
from fedeffect.exact.tracing import total
from fedeffect.learner.site.predictor import Predictor
from fedeffect.messages.cohort.encoding import Encoding
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import CURVE_POINTS, ScoreRequest, core_of, question_of
from fedeffect.messages.score.summary import FURTHEST_MEAN
from fedeffect.scoring.score import kinds
from fedeffect.scoring.score.scores import Response, Scores, least_chance
from fedeffect.scoring.score.unobserved import Stretches, Unobserved
from fedeffect.study.conditions import Mask

_SAMPLE_ROWS = 32768
_CLIPPED_SHARE = 0.15
"""Of patients, whose weights must be far past the cap for the model alone to close an end."""


@dataclass(frozen=True)
class OffSupport:
    """Tables of (arm, bin), which say whether that arm is closed to the patients in that bin."""

    encoding: Encoding
    by_covariate: dict[int, Mask]
    by_propensity: Mask

    @classmethod
    def find(
        cls, encoding: Encoding, census: Census, sample: Block, propensity: Floats, judges: kinds.Judges
    ) -> "OffSupport":
        """The evidence is counted in patients, since a patient's rows may all be in one arm."""
        counted = sample.first & sample.matched
        patients = slice(None) if counted.all() else counted
        codes, treated, propensity = sample.codes[:, patients], sample.treated[patients], propensity[patients]
        shares = np.array(census.rows) / sum(census.rows)
        least = least_chance(len(propensity)) * 2 * shares
        by_covariate = {}
        for index, (column, values) in enumerate(zip(encoding.columns, codes, strict=True)):
            if (
                closed := kinds.closed_along(column, values, treated, shares, least, judges.covariates)
            ).any():
                by_covariate[index] = closed
        counts = kinds.by_group(kinds.chance_bins(propensity), kinds.BINS, treated)
        clipped = np.count_nonzero([1 - propensity < least[0] / 3, propensity < least[1] / 3], axis=1)
        unclipped = judges.models.lacking(clipped, _CLIPPED_SHARE * len(propensity))
        return cls(encoding, by_covariate, kinds.closed_ends(counts, least, judges.models, unclipped))

    def __bool__(self) -> bool:
        return bool(self.by_covariate or self.by_propensity.any())

    def among(self, block: Block, propensity: Floats) -> Mask:
        """(arm, row): whether the row is of a kind that the arm lacks."""
        found = self.by_propensity[:, kinds.chance_bins(propensity)] & block.matched
        for index, closed in self.by_covariate.items():
            found |= closed[:, kinds.bins(self.encoding.columns[index], block.codes[index])]
        return found


@dataclass(frozen=True)
class BlindSpots:
    """The kinds of patient whose outcome in some arm the site cannot show."""

    closed: OffSupport
    unobserved: Unobserved
    causes: Floats  # the covariate that most sets apart those to whom each arm is closed, and the unobserved

    @classmethod
    def find(
        cls, request: ScoreRequest, cohort: EncodedCohort, predictor: Predictor, limits: Limits
    ) -> "BlindSpots":
        encoding, core = request.encoding, core_of(request.message)
        question = question_of(core)
        judges = kinds.Judges(
            kinds.Judge(limits, (counted_by(question), question.derived or {})),
            kinds.Judge(limits, (sha256(core.encode()),)),
        )
        sample = cohort.block(0, min(_SAMPLE_ROWS, cohort.rows))
        means = predictor.predict(sample.labelled(cohort.models)).means
        closed = OffSupport.find(encoding, cohort.census, sample, means["treatment"], judges)
        unobserved = Unobserved.find(encoding, sample, means, judges)
        causes = [
            kinds.most_apart(encoding, sample.codes, rows, judges.models.on(arm))
            for arm, rows in enumerate(closed.among(sample, means["treatment"]))
        ]
        causes.append(unobserved.cause(sample, means, judges.models.on("unobserved")))
        return cls(closed, unobserved, np.array(causes, float))

    def __bool__(self) -> bool:
        return bool(self.closed or self.unobserved)


def bounded(scores: Scores, off_support: Mask, stretches: Stretches, *, risk: bool) -> Scores:
    """The scores, with a bound on each unseen outcome as bias, and a propensity of 0 for a closed arm."""
    later = _later_bounds(scores, stretches)

    def widened(name: str, response: Response) -> Response:
        means = response.means
        furthest = np.maximum(means, 1 - means) if risk else FURTHEST_MEAN + np.abs(means)
        bounds = np.where(off_support, furthest, later[name] if later else furthest * (stretches > 0))
        return replace(response, bias=response.bias + bounds[0] + bounds[1])

    return replace(
        scores,
        propensity=np.where(off_support[0] == off_support[1], scores.propensity, off_support[0]),
        outcome=widened(f"curve {CURVE_POINTS - 1}", scores.outcome),
        others={
            name: response if name.startswith("control") else widened(name, response)
            for name, response in scores.others.items()
        },
    )


def unseen_share(scores: Scores, stretches: Stretches) -> Floats:
    """The chance that a row's outcome falls in an unseen stretch, in the arm where that is higher."""
    shares = stretches > 0 if scores.event_free is None else _at_last_sight(scores.event_free, stretches)
    return np.maximum(shares[0], shares[1])


def _later_bounds(scores: Scores, stretches: Stretches) -> dict[str, Floats]:
    """For survival: of those with no event when last seen, none may have had one since, or all."""
    if scores.event_free is None:
        return {}
    risks = np.stack([scores.others[f"curve {point}"].means for point in range(CURVE_POINTS)], 1)
    risk, free = _at_last_sight(risks, stretches), _at_last_sight(scores.event_free, stretches)
    bounds = dict.fromkeys(("restricted mean", "time lost"), free * stretches * (1 / CURVE_POINTS))
    for point in range(CURVE_POINTS):
        guess = risks[:, point] - risk
        bounds[f"curve {point}"] = np.maximum(guess, free - guess) * (stretches >= CURVE_POINTS - point)
    return bounds


def _at_last_sight(values: Floats, stretches: Stretches) -> Floats:
    """Of (arm, interval, row), the value at the end of the interval in which follow-up stops, or else 0."""
    return total(values * (stretches[:, None] == np.arange(CURVE_POINTS, 0, -1)[:, None]), 1)
