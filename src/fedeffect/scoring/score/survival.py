"""Scores for a censored time to an event, which are doubly robust to the censoring as well.

Let G(t) be the chance of not being censored by t, M the censoring martingale, and Q(t) the expected
outcome of a patient still followed at t. An outcome Y that is known once follow-up ends is replaced by

    Y* = 1{not censored} Y / G(T-) + integral of Q(t) dM(t) / G(t),

whose mean is Y's if either G or Q is right. The integral is exact in G, with Q held at its value in the
middle of each of the curve's intervals.
"""

from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from fedeffect.cohort.flat.encoded import EncodedCohort
from fedeffect.cohort.rows import Block, Ending
from fedeffect.exact.maths import Floats
from fedeffect.exact.tracing import look_up, total
from fedeffect.learner.site.predictor import Predictor
from fedeffect.messages.request import CURVE_POINTS
from fedeffect.scoring.score import hazards
from fedeffect.scoring.score.hazards import CELLS, EDGES, Hazard
from fedeffect.scoring.score.scores import (
    Means,
    Response,
    Scorer,
    Scores,
    control_responses,
    in_own_arm,
    inverse_propensities,
    least_chance,
    no_bias,
)
from fedeffect.scoring.score.survey import Survey

_FIT_ROWS, _FIT_BLOCK = 1 << 16, 8192
"""The hazards need few rows, since the score is doubly robust and their errors enter only as a product. A
judgement; journal/score-pass.md has the time that it saves."""
_MODELS = {Ending.EVENT: "outcome", Ending.COMPETING: "competing", Ending.CENSORED: "censored"}
_TIME_LEFT = (1 - (np.arange(CURVE_POINTS) + 0.5) / CURVE_POINTS)[:, None]

Hazards = dict[Ending, Hazard]


def survival_scorer(cohort: EncodedCohort, fitted: list[Hazards], survey: Survey) -> Scorer:
    def score(block: Block, means: Means) -> Scores:
        trajectory = _trajectory(block, _indices(means), fitted, 1 / least_chance(cohort.rows))
        propensity = means["treatment"]
        inverse = inverse_propensities(propensity, cohort.census)
        others = _responses(block, trajectory) | control_responses(block, means, survey)
        outcome = others[f"curve {CURVE_POINTS - 1}"]
        return Scores(propensity, inverse, outcome, others, trajectory.standing, event_free=trajectory.free)

    return score


def _indices(means: Means) -> Floats:
    """The log hazards that the models imply: (causes, arms, rows)."""
    chances = [means[name] for name in _MODELS.values() if name in means]
    return hazards.implied_log_hazards(np.stack(chances), means["lived"])


def fit_hazards(predictor: Predictor, cohort: EncodedCohort) -> list[Hazards]:
    """Each arm's Cox models, fitted on the leading rows, and on more only if an arm is scarce there."""
    kept: list[list[Floats]] = [[], []]
    wanted = [min(rows, _FIT_ROWS // 2) for rows in cohort.census.rows]
    for start in range(0, cohort.rows, _FIT_BLOCK):
        block = cohort.block(start, start + _FIT_BLOCK)
        indices = _indices(predictor.predict(block.labelled(cohort.models)).means)
        for arm in (0, 1):
            rows = np.flatnonzero(block.treated == arm)[: wanted[arm]]
            cells = hazards.cells_of(block.outcome[rows], block.known[rows])
            kept[arm].append(np.vstack([cells, block.ending[rows], indices[:, arm, rows]]))
            wanted[arm] -= len(rows)
        held = [sum(part.shape[1] for part in parts) for parts in kept]
        if start + _FIT_BLOCK >= _FIT_ROWS and all(
            n >= 4096 or not more for n, more in zip(held, wanted, strict=True)
        ):
            break
    causes = [cause for cause, name in _MODELS.items() if any(model.name == name for model in cohort.models)]
    return [_fit_arm(np.hstack(parts), causes) for parts in kept]


def _fit_arm(sample: Floats, causes: list[Ending]) -> Hazards:
    cells, ending = sample[0].astype(np.intp), sample[1].astype(np.uint8)
    censorable = hazards.last_at_risk_of_censoring(cells, ending)
    return {
        cause: hazards.fit_hazard(
            sample[2:], censorable if cause == Ending.CENSORED else cells, ending == cause, own
        )
        for own, cause in enumerate(causes)
    }


def _growth(hazard: Floats) -> Floats:
    """Near enough exp(hazard), at a third of the cost: within 0.01% up to 1, and 0.5% up to 3."""
    quarter = hazard * 0.25
    return np.square(
        np.square(1 + quarter * (1 + quarter * (1 / 2 + quarter * (1 / 6 + quarter * (1 / 24)))))
    )


def _running(steps: Floats) -> Floats:
    """Running sums over the intervals."""
    sums = steps.copy()
    for before, row in pairwise(sums):
        row += before
    return sums


@dataclass(frozen=True)
class _Trajectory:
    """What the hazards say of each patient, by the curve's intervals. S is event-free survival."""

    events: Floats  # (arms, intervals, rows): the chance of the event in each interval
    exits: Floats  # likewise, of the event or the competing one
    free: Floats  # likewise, S at the end of each interval
    weight: Floats  # 1 / G(T-) if the event or the competing one was seen, and otherwise 0
    standing: Floats  # likewise for all who were not censored
    earlier: Floats  # (intervals, rows): the integral of dM / (G S) before each interval
    during: Floats  # and within it


def _trajectory(block: Block, indices: Floats, fitted: list[Hazards], most_weight: float) -> _Trajectory:
    shares, staying = [], []
    for arm, causes in enumerate(fitted):
        steps = [
            np.diff(hazard.baseline[EDGES])[:, None] * hazard.ratios(indices[:, arm])[1:]
            for cause, hazard in causes.items()
            if cause != Ending.CENSORED
        ]
        leaving = total(np.stack(steps), 0)
        staying.append(
            np.vstack([np.ones(len(block.treated)), 1 / _growth(_running(np.minimum(leaving, 5.0)))])
        )
        shares.append(steps[0] / np.maximum(leaving, 1e-300) if len(steps) > 1 else np.ones_like(leaving))
    alive = np.stack(staying)
    exits = alive[:, :-1] - alive[:, 1:]
    events = np.stack(shares) * exits

    censoring = [causes[Ending.CENSORED] for causes in fitted]
    ratio = in_own_arm(
        np.stack([h.ratios(indices[:, arm]) for arm, h in enumerate(censoring)]), block.treated
    )
    cells = hazards.cells_of(block.outcome, block.known)
    last = hazards.last_at_risk_of_censoring(cells, block.ending)
    baselines = np.array([hazard.baseline for hazard in censoring])
    in_all = look_up(baselines.ravel(), np.maximum(last, 0) + (CELLS + 1) * block.treated)
    so_far = np.minimum(in_own_arm(baselines[:, EDGES, None], block.treated), in_all)
    endured = _running(ratio * np.vstack([so_far[0], so_far[1:] - so_far[:-1]]))
    inverse = np.minimum(_growth(endured), most_weight)
    # 1/G grows while a patient is at risk; at censoring, the martingale's jump cancels all of it.
    standing = inverse * ((block.ending != Ending.CENSORED) | (EDGES[:, None] < cells))
    own = in_own_arm(alive, block.treated)
    during = (standing[:-1] - standing[1:]) * 2 / (own[:-1] + own[1:])
    earlier = _running(np.vstack([1 - standing[0], during[:-1]]))
    weight = inverse[-1] * (block.ending != Ending.CENSORED)
    seen = weight * (block.ending <= Ending.COMPETING)
    return _Trajectory(events, exits, alive[:, 1:], seen, weight, earlier, during)


def _responses(block: Block, trajectory: _Trajectory) -> dict[str, Response]:
    had_event, cells = block.ending == Ending.EVENT, hazards.cells_of(block.outcome, block.known)
    risks = np.stack([_running(arm) for arm in trajectory.events])
    imputed = in_own_arm(trajectory.events, block.treated) * (trajectory.earlier + trajectory.during * 0.5)
    pseudo = trajectory.weight * (had_event & (cells <= EDGES[1:, None])) + _running(imputed)
    responses = {}
    for point in range(CURVE_POINTS):
        means = risks[:, point]
        own = in_own_arm(means, block.treated)
        squared = pseudo[point] * (1 - 2 * own) + own * own
        residual = pseudo[point] - own
        responses[f"curve {point}"] = Response(
            means, residual, means * (1 - means), squared, no_bias(len(own))
        )
    lost = _time_lost(block, trajectory, trajectory.events, had_event * trajectory.weight)
    gone = _time_lost(block, trajectory, trajectory.exits, trajectory.weight)
    free = Response(1 - gone.means, -gone.residual, gone.variance, gone.squared, gone.bias)
    return responses | {"restricted mean": free, "time lost": lost}


def _time_lost(block: Block, trajectory: _Trajectory, chances: Floats, weight: Floats) -> Response:
    """The share of the follow-up period that comes after an ending with these chances."""
    means = total(chances * _TIME_LEFT, 1)
    variance = np.maximum(total(chances * (_TIME_LEFT * _TIME_LEFT), 1) - means * means, 0.0)
    ahead = trajectory.earlier * _TIME_LEFT + trajectory.during * ((_TIME_LEFT - 0.25 / CURVE_POINTS) / 2)
    pseudo = weight * (1 - block.outcome) + total(in_own_arm(chances, block.treated) * ahead, 0)
    residual = pseudo - in_own_arm(means, block.treated)
    return Response(means, residual, variance, residual * residual, no_bias(len(residual)))
