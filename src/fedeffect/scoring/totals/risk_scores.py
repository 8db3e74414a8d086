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
from numpy.typing import NDArray

from fedeffect.cohort.rows import Ending, FollowUp, Places
from fedeffect.exact.fused import fused
from fedeffect.exact.linalg import dot, matmul, solve
from fedeffect.exact.maths import Floats, exp, floats, log, total
from fedeffect.learner.interface import in_own_arm
from fedeffect.messages.score.plan import MOST_WEIGHT, Measure
from fedeffect.messages.score.sealed import SLOPE_UNIT
from fedeffect.scoring.totals.clock import CONTINUOUS
from fedeffect.scoring.totals.imputation import Imputation, Imputing
from fedeffect.scoring.totals.intervals import MOST_RAISED
from fedeffect.scoring.totals.loss import Loss, middles, surviving
from fedeffect.scoring.totals.measures import Modelled, last_interval
from fedeffect.scoring.totals.prospects import Prospects, on_scale, risks_ahead
from fedeffect.study.conditions import Mask

_EVENTS_TO_RAISE = 10.0
"""For every so many events, a site's level is its own enough to be carried through once more unseen time."""
_CARRYING_ROWS = 1024
"""Of an arm, for each of many further outcomes. A `_Carrying` reads what is expected, so needs no events."""
_LEAST_ACCRUED = 0.02
_HEAVY_LOSS = 3.0  # the unit and the limit of a trait, which give a patient no more sway than its log does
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
    prospects: Prospects

    def take(self, rows: Places) -> "Timed":
        followed = FollowUp(self.followed.lived[rows], self.followed.ending[rows])
        indices, prospects = self.indices.take(rows, axis=2), self.prospects.take(rows)
        return Timed(self.treated[rows], self.weights[rows], self.known[rows], followed, indices, prospects)

    def reach(self, rows: Places) -> float:
        """The time past which none of these rows could have been seen."""
        lived = self.followed.lived[rows] * self.known[rows]
        is_cut_short = len(rows) and self.followed.ending[rows[lived.argmax()]] == Ending.CENSORED
        return float(lived.max()) if is_cut_short else 1.0


@dataclass(frozen=True)
class _Carrying:
    """The weight on a patient's events less those expected, by which they stand for an arm's unseen time.

    It is linear in her `_traits`. So it does what refitting the hazard on those would, and the score's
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
        sample = timed.take(rows)
        weights, event = sample.weights, sample.prospects.event[arm]
        reached = CONTINUOUS.shares(np.array([timed.reach(in_arm)]))
        at_stake, by_interval = _seen_or_not(
            sample.followed.lived * sample.known,
            _limits(weights, room),
            event,
            loss.hazard.accrued(sample.indices[:, arm]),
            sample.prospects.stakes(arm),
            floats([loss.after, reached, np.diff(sample.prospects.scale[arm])[:, None]]),
        )
        unseen = total(at_stake, 0)
        seen, late = matmul([np.ones(len(lateness)), lateness], by_interval)
        events = float(total(seen)) + 1e-12

        traits = _traits(sample.indices[0, arm], event)
        centre = dot(traits, seen) / events
        terms = _terms(traits, centre[:, None])
        ridge = events * (_STEADYING_SHARE + _STEADYING_ROWS / max(len(rows), 1))
        gram = dot(terms[:, None], terms * seen) + np.diag([1e-12, *[ridge] * len(traits)])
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


@fused
def _seen_or_not(
    lived: Floats, limits: Floats, event: Floats, accrued: Floats, stakes: Floats, intervals: Floats
) -> tuple[Floats, Floats]:
    """(fine intervals, rows): the stakes in the time that goes unseen, and the events due in the rest."""
    after, reached, steps = intervals
    stood_for = np.minimum(limits * surviving(accrued), 1.0)
    unseen = 1 - np.minimum(middles(stood_for, after), reached)
    return stakes * unseen, CONTINUOUS.shares(lived) * event * steps


@dataclass(frozen=True)
class RiskScore:
    """One outcome's, at one site. Its fields are by arm."""

    imputing: Imputing
    room: Floats
    """How far one row may move the sum."""
    carrying: tuple[_Carrying, ...]

    @classmethod
    def fit(cls, measure: Measure, losses: Sequence[Loss], imputing: Imputing, sample: Timed) -> "RiskScore":
        room = measure.if_even.score_bound / measure.plan.rows_each
        lateness = map(_lateness, sample.prospects.scale, measure.uncensored)
        most_rows = _CARRYING_ROWS if measure.outcome else len(sample.treated)
        carrying = (
            _Carrying.fit(sample, arm, losses[arm], room[arm], its, most_rows)
            for arm, its in enumerate(lateness)
        )
        return cls(imputing, room, tuple(carrying))

    def of(self, timed: Timed, usual: Imputation) -> Modelled:
        """`usual` is for a follow-up that is this outcome's in most rows."""
        risks, residual, carried, limits, is_apart = self._scored(timed, usual)
        if len(few := np.flatnonzero(is_apart)):
            theirs = timed.take(few)
            own = self.imputing.of(theirs.treated, theirs.indices, theirs.followed, theirs.known, limits[few])
            residual[few] = self._scored(theirs, own)[1]

        struck = np.flatnonzero(timed.followed.ending == np.uint8(Ending.EVENT))
        arms, (weights, expected) = timed.treated[struck].astype(np.intp), carried.take(struck, axis=1)
        beyond, spread = floats([(each.beyond, each.spread) for each in self.carrying])[arms].T
        lateness = floats([each.lateness for each in self.carrying])[
            arms, last_interval(timed.followed.lived[struck])
        ]
        tilt = struck, floats([weights * beyond, lateness - expected, spread])
        uncarried = np.column_stack([each.uncarried for each in self.carrying])
        return Modelled(risks, residual, np.ones(len(residual)), tilt, uncarried)

    def _scored(self, timed: Timed, imputation: Imputation) -> tuple[Floats, Floats, Floats, Floats, Mask]:
        prospects, followed = timed.prospects, timed.followed
        return _scored(
            timed.treated,
            timed.weights,
            timed.known
            & (
                (followed.lived != imputation.followed.lived)
                | (followed.ending != imputation.followed.ending)
            ),
            followed.ending,
            on_scale(timed.treated, followed.lived, prospects.scale),
            timed.indices[0],
            prospects.event,
            prospects.competing,
            imputation.inverse,
            *prospects.on_knots(imputation.coefficients),
            spans=prospects.spans,
            room=self.room[:, None],
            most=floats([[each.most] for each in self.carrying]),
            centre=floats([each.centre[:, None] for each in self.carrying]),
            slopes=floats([each.coefficients[..., None] for each in self.carrying]),
        )


@fused
def _scored(
    treated: Mask,
    weights: Floats,
    is_apart: Mask,
    ending: NDArray[np.uint8],
    on_its_scale: Floats,
    losing: Floats,
    event: Floats,
    competing: Floats,
    inverse: Floats,
    *on_ahead: Floats,
    spans: Floats,
    **by_arm: Floats,
) -> tuple[Floats, Floats, Floats, Floats, Mask]:
    """The risk in each arm; the residual; the weight of its `_Carrying`, and the lateness that is expected;
    the limit on 1 / G; and whether the row needs an imputation of its own."""
    room, most, centre, slopes = (in_own_arm(treated, each) for each in by_arm.values())
    # A limit that waited to see who has the event would fall on events alone, and lower the risk.
    limits, own_event = _limits(weights, room), in_own_arm(treated, event)
    terms = _terms(_traits(in_own_arm(treated, losing), own_event), centre)
    carried, lateness = floats(sum(slopes[:, at] * term for at, term in enumerate(terms)))
    carried = carried.clip(-1.0, np.minimum(limits - 1, most))

    ahead = risks_ahead(event, competing, spans)[:-1]
    imputed = total(
        in_own_arm(treated, np.stack(on_ahead)) * in_own_arm(treated, np.moveaxis(ahead, 1, 0)), 0
    )
    had_event = ending == np.uint8(Ending.EVENT)
    residual = inverse * had_event + imputed + carried * (had_event - own_event * on_its_scale)
    return ahead[0], residual, np.stack([carried, lateness]), limits, is_apart | (inverse > limits)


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


def _traits(losing: Floats, event: Floats) -> Floats:
    """The log hazards of censoring and of the event, and the first itself, with which unseen time grows."""
    return np.stack([losing, log(event + 1e-9), np.minimum(exp(losing) / _HEAVY_LOSS, _HEAVY_LOSS)])


def _terms(traits: Floats, centre: Floats) -> Floats:
    return np.concatenate([np.ones_like(traits[:1]), traits - centre])


def _limits(weights: Floats, room: Floats | float) -> Floats:
    """On each row's 1 / G."""
    return np.clip(room / np.maximum(weights, 1e-9), 1.0, MOST_WEIGHT)
