"""A timed outcome's risk by the horizon, in a form that is doubly robust to censoring as well.

Let G(t) be the chance of not being censored by t, M the censoring martingale, and Q(t) the chance of the
event by the horizon for a patient still followed at t. The event's indicator Y is replaced by

    Y* = 1{not censored} Y / G(T-) + integral of Q(t) dM(t) / G(t),

whose mean is Y's if either G or Q is right. Where 1 / G reaches its limit, or nobody is followed any longer,
time goes unseen and rests on Q. So Q's error in the time that was seen is carried through it.
journal/one-score-for-timed-outcomes.md has the trials.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fedeffect.cohort.rows import Ending, FollowUp, Places
from fedeffect.exact.linalg import dot, matmul, solve
from fedeffect.exact.maths import Floats, floats, log, total
from fedeffect.messages.score.plan import MOST_WEIGHT, Measure
from fedeffect.messages.score.sealed import SLOPE_UNIT
from fedeffect.scoring.totals.clock import CONTINUOUS, EDGE_CELLS
from fedeffect.scoring.totals.imputation import Imputation
from fedeffect.scoring.totals.intervals import MOST_RAISED
from fedeffect.scoring.totals.loss import Loss, accrued, middles, surviving
from fedeffect.scoring.totals.measures import Modelled, last_interval
from fedeffect.scoring.totals.prospects import Prospects
from fedeffect.study.conditions import Mask

_EVENTS_TO_RAISE = 10.0
"""For every so many events, a site's level is its own enough to be carried through once more unseen time."""
_CARRYING_ROWS = 1024
"""Of an arm, for each of many further outcomes. A `_Carrying` reads what is expected, so needs no events."""
_LEAST_ACCRUED = 0.02
_LATEST = 2.0  # the most lateness, so that no trend is carried far beyond the events that show it
_STEADYING_ROWS, _STEADYING_SHARE = 20.0, 0.01
"""The ridge on the slopes of a `_Carrying`, as rows with a log hazard of 1."""


@dataclass(frozen=True)
class Timed:
    """One outcome in some rows."""

    treated: Mask
    weights: Floats  # for being in that arm
    known: Mask
    followed: FollowUp
    indices: Floats
    """(indices, arms, rows): what the model of censoring reads. The first is its own log hazard."""
    prospects: tuple[Prospects, ...]  # in each arm

    def reach(self, rows: Places) -> float:
        """The time past which none of these rows could have been seen."""
        lived = self.followed.lived[rows] * self.known[rows]
        is_cut_short = len(rows) and self.followed.ending[rows[lived.argmax()]] == Ending.CENSORED
        return float(lived.max()) if is_cut_short else 1.0

    def traits(self, arm: int, rows: Places) -> Floats:
        """The log hazards of censoring and of the event."""
        return np.array([self.indices[0, arm, rows], log(self.prospects[arm].event[rows] + 1e-9)])


@dataclass(frozen=True)
class _Carrying:
    """The weight on a patient's events less those expected, by which they stand for an arm's unseen time.

    It is linear in her `traits`. So it does what refitting the hazard on those would, and the score's
    variance has the error of that fit.
    """

    centre: Floats
    coefficients: Floats
    """On 1 and the centred traits: of that weight, and of the lateness that is expected of her event."""
    most: float
    lateness: Floats  # of each interval
    spread: float
    """The variance of an event's lateness, around what is expected."""
    beyond: float
    """How much later the unseen events are than that."""
    uncarried: Floats
    """As `Modelled` has it, for this arm."""

    @classmethod
    def fit(
        cls, timed: Timed, arm: int, loss: Loss, room: float, lateness: Floats, most_rows: int
    ) -> "_Carrying":
        in_arm = np.flatnonzero(timed.treated == bool(arm))
        rows = in_arm[:most_rows]
        weights, prospects = timed.weights[rows], timed.prospects[arm].take(rows)
        lived = timed.followed.lived[rows] * timed.known[rows]
        ratios = loss.hazard.ratios_at(timed.indices[:, arm].take(rows, axis=1), EDGE_CELLS)
        stood_for = np.minimum(_limits(weights, room) * surviving(accrued(loss.hazard, ratios)), 1.0)
        reached = CONTINUOUS.shares(np.array([timed.reach(in_arm)]))
        at_stake = prospects.stakes()
        at_stake *= 1 - np.minimum(middles(stood_for, loss.after), reached)
        unseen = total(at_stake, 0)
        by_interval = CONTINUOUS.shares(lived) * prospects.event * np.diff(prospects.scale)[:, None]
        seen, late = matmul([np.ones(len(lateness)), lateness], by_interval)
        events = float(total(seen)) + 1e-12

        traits = timed.traits(arm, rows)
        centre = dot(traits, seen) / events
        terms = _terms(traits, centre)
        ridge = events * (_STEADYING_SHARE + _STEADYING_ROWS / max(len(rows), 1))
        gram = dot(terms[:, None], terms * seen) + np.diag([1e-12, ridge, ridge])
        coefficients = solve(gram, dot(terms[:, None], [unseen, late])).T
        usual = matmul(coefficients[1:], terms)[0]
        spread = (dot(total(by_interval), lateness * lateness) - dot(usual, late)) / events
        beyond = (dot(total(at_stake), lateness) - dot(usual, unseen)) / (total(unseen) + 1e-12)
        most = min(MOST_RAISED - 1 + events * len(in_arm) / max(len(rows), 1) / _EVENTS_TO_RAISE, MOST_WEIGHT)
        # Far short of what is needed, a weight only adds noise to what the network must stand in for anyway.
        most *= min(2 * most / max(float(coefficients[0, 0]), 1e-9), 1.0)
        weights = np.minimum(matmul(coefficients[:1], terms)[0], np.minimum(_limits(weights, room) - 1, most))
        at_stake_in_all = events + float(total(unseen))
        share = float(np.clip((total(unseen) - dot(weights, seen)) / at_stake_in_all, 0.0, 1.0))
        slope = beyond * total(unseen) / at_stake_in_all / SLOPE_UNIT
        factors = np.clip([1.0, 1.0, slope, MOST_WEIGHT * events / at_stake_in_all], -1.0, 1.0)
        return cls(centre, coefficients, most, lateness, float(spread), float(beyond), share * factors)

    def of(self, traits: Floats, lived: Floats, had_event: Mask, limits: Floats) -> tuple[Floats, Floats]:
        """Each row's weight, and what each event adds to `Modelled.tilt`."""
        weights, usual = matmul(self.coefficients, _terms(traits, self.centre))
        weights = np.clip(weights, -1.0, np.minimum(limits, self.most))
        score = self.lateness[last_interval(lived[had_event])] - usual[had_event]
        return weights, floats([weights[had_event] * self.beyond, score, np.full(len(score), self.spread)])


@dataclass(frozen=True)
class RiskScore:
    """One outcome's, at one site. Its fields are by arm."""

    losses: tuple[Loss, ...]
    room: Floats
    """How far one row may move the sum."""
    carrying: tuple[_Carrying, ...]

    @classmethod
    def fit(cls, measure: Measure, losses: tuple[Loss, ...], sample: Timed) -> "RiskScore":
        room = measure.if_even.score_furthest / measure.plan.rows_each
        lateness = map(_lateness, (each.scale for each in sample.prospects), measure.uncensored)
        most_rows = _CARRYING_ROWS if measure.outcome else len(sample.treated)
        carrying = (
            _Carrying.fit(sample, arm, losses[arm], room[arm], its, most_rows)
            for arm, its in enumerate(lateness)
        )
        return cls(losses, room, tuple(carrying))

    def of(self, timed: Timed, usual: Sequence[Imputation]) -> Modelled:
        """`usual` is each arm's, for a follow-up that is this outcome's in most rows."""
        count = len(timed.treated)
        risks, residual, tilt = np.empty((2, count)), np.empty(count), np.zeros((3, count))
        for arm, (prospects, imputation) in enumerate(zip(timed.prospects, usual, strict=True)):
            rows = imputation.rows
            ahead = prospects.ahead()[:-1]
            risks[arm] = ahead[0]
            followed = FollowUp(timed.followed.lived[rows], timed.followed.ending[rows])
            # A limit that waited to see who has the event would fall on events alone, and lower the risk.
            limits = _limits(timed.weights[rows], self.room[arm])
            inverse, on_ahead = imputation.of(followed, timed.known[rows], limits, prospects.interpolation())
            had_event = followed.ending == np.uint8(Ending.EVENT)
            carried, if_event = self.carrying[arm].of(
                timed.traits(arm, rows), followed.lived, had_event, limits - 1
            )
            surprise = had_event - prospects.take(rows).expected(followed.lived)
            imputed = total(on_ahead * ahead.take(rows, axis=1), 0)
            residual[rows] = inverse * had_event + imputed + carried * surprise
            tilt[:, rows[had_event]] = if_event
        uncarried = np.column_stack([each.uncarried for each in self.carrying])
        return Modelled(risks, residual, np.ones(count), tilt, uncarried)


def _lateness(scale: Floats, uncensored: Floats) -> Floats:
    """In each interval: the tilt of the log hazard that a borrowed risk is least sure of. Its deviation is at
    most 1. At each link it rises with the patients who have left, over the earlier events of the rest."""
    steps = np.diff(scale)
    # Those who leave in an interval see a part of it, so it must not pass for one that they never see.
    uncensored = np.maximum(uncensored, np.append(1.0, uncensored[:-1]) / 4)
    rises = (
        (1 - uncensored) / np.maximum(uncensored, 1 / MOST_WEIGHT) / np.maximum(scale[:-1], _LEAST_ACCRUED)
    )
    lateness = rises + np.append(0.0, np.add.accumulate(rises * steps / (scale[1:] + 1e-12))[:-1])
    seen = steps * uncensored / dot(steps, uncensored)
    lateness -= dot(lateness, seen)
    deviation = np.sqrt(dot(lateness * lateness, seen) + 1e-12)
    return floats(lateness / max(deviation, np.abs(lateness).max() / _LATEST))


def _terms(traits: Floats, centre: Floats) -> Floats:
    return np.vstack([np.ones(traits.shape[1]), traits - centre[:, None]])


def _limits(weights: Floats, room: float) -> Floats:
    """On each row's 1 / G."""
    return np.clip(room / np.maximum(weights, 1e-9), 1.0, MOST_WEIGHT)
