"""The layout of the Score round's additive sums.

Every effect is a comparison of two ratios, one for each arm: a weighted sum of outcomes over a sum of
weights, or weighted events over weighted time at risk. A *ratio part* holds their four sums, and the sums of
products, over independent units, that their variance needs. Its outcomes are centred on the plan's mean or
rate, so that the noise on a denominator hardly moves the ratio.
"""

import math
from collections.abc import Iterator
from dataclasses import replace
from functools import lru_cache
from itertools import combinations, combinations_with_replacement

import numpy as np
from numpy.typing import ArrayLike

from ...exact.maths import Floats, floats
from ...messages.cohort.criteria import STEPS
from ...messages.cohort.distances import CUT_COUNTS
from ...messages.score.plan import (
    CURVE_POINTS,
    FURTHEST,
    LEAST_NOISE,
    Measure,
    ScorePlan,
)
from ...messages.score.table_terms import SQUARE_UNIT
from ...messages.sums import ARMS, COUNT_NOISE, LARGEST_NARROW, Layout, Part

BINS = 20  # of the histogram of propensity scores

# A ratio part's entries. Pairs run (control, treated).
DENOMINATORS, NUMERATORS = slice(0, 2), slice(2, 4)
PAIRS = tuple(pair for pair in combinations_with_replacement(range(4), 2) if pair != (2, 3))
"""The products among those four terms. That of the two numerators follows from `DIFFERENCE`."""
PRODUCTS = slice(4, 4 + len(PAIRS))
DIFFERENCE = PRODUCTS.stop
"""The square of the numerators' difference, which has less noise if it is sent as such."""
SQUARED_WEIGHTS = slice(DIFFERENCE + 1, DIFFERENCE + 3)
RATIO_SIZE = SQUARED_WEIGHTS.stop

EVENTS, COMPETING, EXPOSED = range(3)
"""The rows of an interval part. A patient whose follow-up ends by either kind of event is exposed for the
whole of that interval, and one who is censored for her share of it. A timing part has the first two
rows, and adds up how far after the interval's middle the events came, as a share of its length."""

UNKNOWN, REACHED = range(2)
"""The rows of the part "followed": an outcome that is missing or censored, and follow-up to the horizon."""

TAILS = (0.02, 0.05, 0.1, 0.2)
"""Chances of being in an arm, were the arms of one size. One under the first is next to none."""
UNLIKELY, AGAINST_ODDS = range(2)
"""The part "tails" counts, for each of those and each arm, who had less chance of the arm; and then those of
them who were in it all the same. The part "unrecorded" does so for the chance of a recorded outcome."""

_EXPECTED_NOISE = 0.25  # of the noise on an arm, since a predicted effect is far smaller than an outcome
_CHECK_NOISE = 5.0  # patients, for a count that only a diagnostic reads
_OWN_COUNT_NOISE = 20.0  # patients: a site applies the floor to its exact counts, so nothing reads these
_TAIL_NOISE = 4.0
_GRAM_NOISE = 2.0  # a usual patient's triangle of products has length 0.7
_PROFILE_SHARE = 0.06
_FOR_CENSORING = 20.0  # the noise is the headline's once half of an arm is censored
_TABLE_SHARE, _MOST_TABLE_SHARE = 0.2, 0.3
"""Of a term's sampling error. More would show imbalances that are not there."""
DETAIL = 1.5
"""A sum that only refines a figure, such as the events of one interval, has so many times its noise."""
_COMMON = math.sqrt(0.5)
"""Of the least noise on a sum that a patient moves as she does many others, this much is one draw for all."""
_STEPS_IN_NOISE, _FEWEST_STEPS_IN_NOISE = 10, 4  # bits
_BULKY = {
    "gram",
    "meat",
    "unlikely",
    "table",
    "tail",
    "tails",
    "propensities",
    "shared",
    "intervals",
    "short",
}
_ROOM_TO_GROW, _LEAST_ROOM = 8, 2**24
"""Narrow parts can hold so many times the planned rows, and so many rows in any study."""
_GRAM_FROM_EACH = 1 / 16


def part(name: str, noise: ArrayLike, needs: tuple[int, ...] = ARMS) -> Part:
    """A part in the shape of its noise, with units that are about a thousandth of that."""
    deviations = floats(noise)
    units = np.ldexp(1.0, np.frexp(deviations)[1] - _STEPS_IN_NOISE)
    return Part(name, deviations.shape, units, deviations, needs)


def subgroup_counts(subgroup: int) -> tuple[int, ...]:
    """The places of each arm's patients inside a subgroup, and then of those outside it."""
    start = len(ARMS) + 4 * subgroup
    return tuple(range(start, start + 4))


def outcome_counts(plan: ScorePlan, outcome: int) -> tuple[int, ...]:
    """The places of each arm's patients who are at risk of an outcome and have it recorded."""
    if outcome == 0:
        return ARMS
    subgroups = sum(population.subgroup is not None for population in plan.populations)
    start = len(ARMS) + 4 * subgroups + 2 * (outcome - 1)
    return (start, start + 1)


def tail_counts(plan: ScorePlan) -> range:
    """The places of the patients who are unlikely to be controls, unlikely to be treated, and neither."""
    start = outcome_counts(plan, len(plan.outcomes))[0]
    return range(start, start + 3 * bool(plan.shares))


def count_total(plan: ScorePlan) -> int:
    return tail_counts(plan).stop


@lru_cache(maxsize=8)
def score_layout(plan: ScorePlan) -> Layout:
    measures = plan.measures()
    parts = [_with_common_noise(each, measure) for measure in measures for each in _parts(measure)]
    headline = float(measures[0].noise.max())
    parts.append(part("evidence", np.full(plan.evidence, headline / 2)))
    parts.append(part("freedom", [COUNT_NOISE]))
    continuous = sum(outcome.kind == "continuous" for outcome in plan.outcomes)
    if continuous and not plan.is_own:
        parts.append(part("cut", np.full((continuous, CUT_COUNTS), _CHECK_NOISE)))
    parts += _checks(plan)
    parts += _tails(plan)
    parts += _shared(plan)
    parts += _profiles(plan)
    if plan.shares:
        parts.append(part("table", table_noise(plan)))
    if not plan.is_own:
        parts = [_with_arms_noise(each, plan) for each in parts]
    if not plan.is_own:
        parts = [narrowed(each, plan) if each.name.partition(" ")[0] in _BULKY else each for each in parts]
    return Layout(tuple(parts), count_total(plan), *_count_noise(plan))


def narrowed(wide: Part, plan: ScorePlan) -> Part:
    """The part in 32 bits, unless the study is so large that its units would be too coarse for its noise."""
    rows = max(_ROOM_TO_GROW * sum(plan.populations[0].rows), _LEAST_ROOM)
    each_adds = _GRAM_FROM_EACH if wide.name == "gram" else 1 / LEAST_NOISE  # deviations of the noise
    bits = min(math.frexp(LARGEST_NARROW / (rows * each_adds))[1] - 1, _STEPS_IN_NOISE)
    if bits < _FEWEST_STEPS_IN_NOISE:
        return wide
    return replace(wide, unit=np.ldexp(1.0, np.frexp(floats(wide.noise))[1] - bits), is_narrow=True)


def _count_noise(plan: ScorePlan) -> tuple[Floats, Floats]:
    """Each count's noise, and its common part. A patient is counted for every subgroup and every outcome."""
    subgroups = sum(population.subgroup is not None for population in plan.populations)
    end = subgroup_counts(subgroups)[0]
    noise = np.full(count_total(plan), _OWN_COUNT_NOISE if plan.is_own else COUNT_NOISE)
    noise[len(ARMS) : end] *= math.sqrt(max(subgroups / 2, 1.0))
    common = np.zeros(len(noise))
    common[end : tail_counts(plan).start] = _COMMON * COUNT_NOISE * (len(plan.outcomes) > 2)
    common[list(ARMS)] = _COMMON * COUNT_NOISE * (not plan.is_own)
    return noise, common


def _with_arms_noise(plain: Part, plan: ScorePlan) -> Part:
    """Several sums count an arm's patients again, and their mean must not count them more exactly."""
    common = _COMMON * COUNT_NOISE * plan.rows_each
    if plain.name in (f"rows {plan.headline.name}", "time at risk"):
        return replace(plain, common=common, arms=ARMS)
    if plain.name != "table":
        return plain
    of_everyone = np.zeros(plain.shape)
    of_everyone[0, :, -1] = common
    return replace(plain, common=of_everyone, arms=np.array(ARMS)[:, None])


def _with_common_noise(plain: Part, measure: Measure) -> Part:
    """A patient adds the same weight and time at risk to every other outcome that she does not have."""
    kind = plain.name.split()[0]
    if measure.outcome == 0 or len(measure.plan.outcomes) <= 2 or kind == "events":
        return plain
    least = float((LEAST_NOISE * measure.usual_weight / measure.noise).min())
    shares = np.zeros(plain.shape)
    if kind == "intervals":
        shares[[COMPETING, EXPOSED]] = least
    elif kind == "short":
        shares[:, 1:] = least
    elif kind == "late":
        shares[:] = least * least
    else:
        shares[DENOMINATORS] = least
        shares[PRODUCTS] = [least * least * (max(pair) < DENOMINATORS.stop) for pair in PAIRS]
        shares[SQUARED_WEIGHTS] = least * least
    return replace(plain, family=kind, common=_COMMON * shares * floats(plain.noise))


def _parts(measure: Measure) -> Iterator[Part]:
    plan = measure.plan
    subgroup = measure.whom.subgroup
    needs = outcome_counts(plan, measure.outcome) if subgroup is None else subgroup_counts(subgroup)
    if measure.has_means:
        yield part(f"means {measure.name}", _ratio_noise(measure, has_model=measure.outcome == 0), needs)
    if measure.has_hazards and measure.outcome and plan.has_short_sites:
        by_interval = _interval_noise(measure)
        yield part(
            f"short {measure.name}", np.hstack([by_interval[EVENTS, :, :1], by_interval[EXPOSED]]), needs
        )
    if measure.has_hazards:
        yield part(f"rates {measure.name}", _ratio_noise(measure), needs)
        yield part(f"intervals {measure.name}", _interval_noise(measure), needs)
    if measure.has_late_weights:  # the squared weights of those who are at risk at `LATE`
        yield part(f"late {measure.name}", measure.furthest * measure.noise, needs)
    if measure.is_headline and plan.is_survival and not plan.is_own:
        yield part(f"timing {measure.name}", _interval_noise(measure)[:EXPOSED], needs)
    if measure.is_restated:
        yield part(f"evidence {measure.name}", np.full(plan.evidence, measure.noise.max() / 2))
        return
    count = measure.event_noise
    if subgroup is not None:
        yield part(f"tails {measure.name}", np.tile(2 * count, (len(TAILS) - 1, 1)), needs)
    if measure.outcome == 0:
        yield part(f"rows {measure.name}", count, needs)
    if plan.is_own:
        return
    if measure.counts_events:
        yield part(f"events {measure.name}", count, needs)
    if measure.is_headline and plan.is_survival:
        yield part("time at risk", count, needs)
        yield part("unseen events", DETAIL * count, needs)
        yield part("last seen", np.tile(count, (CURVE_POINTS + 1, 1)), needs)


def _checks(plan: ScorePlan) -> Iterator[Part]:
    count = _CHECK_NOISE * plan.rows_each
    left_out = count if plan.is_own else COUNT_NOISE * plan.rows_each
    yield part("lost", np.full(len(STEPS) - 1, left_out))
    if not plan.is_own:
        yield part("excluded", np.full((plan.criteria, 2), left_out))
    yield part("followed", np.full((2, 2), count))
    yield part("equipoise", [count])
    yield part("tails", np.full((2, len(TAILS), 2), _TAIL_NOISE * plan.rows_each))
    yield part("unrecorded", np.full((2, 2), _TAIL_NOISE * plan.rows_each))
    yield part("trimmed", [count])
    yield part("errors", [count, error_noise(plan)])
    if plan.is_own:
        yield part("expected", [float(plan.headline.noise.max()) * _EXPECTED_NOISE])
    else:
        yield part("propensities", np.full((2, BINS), count))
    if plan.untimed and not plan.is_own:
        yield part("concurrent", np.full(1 + 2 * plan.untimed, _CHECK_NOISE))


def _tails(plan: ScorePlan) -> Iterator[Part]:
    """Of those who are trimmed or, with no trimming, are unlikely to be in an arm: the terms of Table 1."""
    if plan.trim:
        yield part("trimmed rows", np.full((2, 2), _TAIL_NOISE * plan.rows_each))
    if plan.shares:
        *tails, neither = tail_counts(plan)
        for arm, tail in enumerate(tails):
            yield part(f"tail {arm}", DETAIL * table_noise(plan)[0].max(axis=0), (*ARMS, tail, neither))


def _shared(plan: ScorePlan) -> Iterator[Part]:
    """For each two subgroups, the products of a patient's errors in both."""
    for first, second in combinations(plan.subgroups(), 2):
        needs = (*subgroup_counts(first.whom.subgroup or 0), *subgroup_counts(second.whom.subgroup or 0))
        noise = first.furthest.max() * second.noise.max()
        yield part(f"shared {first.name} {second.name}", [noise], needs)


def _profiles(plan: ScorePlan) -> Iterator[Part]:
    """The regression on the traits' features. A symmetric matrix is sent as its upper triangle.

    The part "unlikely" adds up the features of those in each of `TAILS` but not in the one before, for
    each arm. In place of the widest, it has those whose outcome is next to never recorded.
    """
    plain, every, bins = plan.features
    if not every:
        return
    count = COUNT_NOISE * plan.rows_each
    if plan.is_own:
        yield part("mix", np.full(every, count))
        yield part("gram", np.full(math.comb(plain + 1, 2), count / 2))
        yield part("pull", np.full(plain, profile_noise(plan)))  # less what the shared models expect
        return
    noise = profile_noise(plan)
    yield part("gram", np.full(math.comb(every + 1, 2), _GRAM_NOISE * plan.rows_each))
    yield part("pull", np.full(every, noise))
    yield part("meat", np.full(math.comb(plain + 1, 2), FURTHEST * noise * noise))
    yield part("bins", np.full(bins, _CHECK_NOISE * plan.rows_each))
    yield part("unlikely", np.full((len(TAILS), 2, every), count))


def profile_noise(plan: ScorePlan) -> float:
    """Many features share it, so in a large study it is far less than the headline's.

    It always leaves room for a usual patient whose outcome is at a bound. Weights for censoring fall on
    one arm's late events, so it grows towards the headline's to leave room for those too.
    """
    headline = plan.headline
    least = headline.usual_weight * max(LEAST_NOISE, headline.what.reach / FURTHEST)
    followed = min((arm[-1] for arm in plan.uncensored), default=1.0)
    share = min(_PROFILE_SHARE * (1 + _FOR_CENSORING * (1 - min(followed, 1.0))), 1 / DETAIL)
    return DETAIL * float(np.maximum(least, share * headline.noise).max())


def error_noise(plan: ScorePlan) -> float:
    """On the sum of the main outcome's squared residuals."""
    reach = plan.outcomes[0].reach
    return max(_CHECK_NOISE, reach * reach / FURTHEST) * plan.rows_each


def table_noise(plan: ScorePlan) -> Floats:
    """(before weighting and what weighting adds, arms, terms).

    A patient is in many terms, so a common one takes noise in proportion to its sampling error. A rare one
    then needs only a count's.
    """
    shares = floats(plan.shares)
    patients = np.maximum(floats(plan.populations[0].rows) / plan.rows_each, 1.0)[:, None]
    fraction = np.sqrt(np.maximum(len(shares) / patients, _TABLE_SHARE * _TABLE_SHARE))
    spread = np.sqrt(np.where(shares < 1, shares * (1 - shares), 1.0) * patients)
    noise = np.maximum(np.minimum(fraction, _MOST_TABLE_SHARE) * spread, COUNT_NOISE) * plan.rows_each
    weighted = noise.copy()
    weighted[:, -1:] = weights_noise(plan)[:, None]
    return np.stack([noise, weighted])


def weights_noise(plan: ScorePlan) -> Floats:
    """On what weighting adds to each arm in Table 1, which has every heavy patient."""
    return np.maximum(plan.headline.rows_noise / plan.headline.usual_weight, COUNT_NOISE) * plan.rows_each


def table_reach(plan: ScorePlan) -> float:
    """The standard deviations beyond which a number is capped, so that the noise hides even its square."""
    of_numbers = table_noise(plan)[..., floats(plan.shares) == 1] / plan.rows_each
    return math.sqrt(SQUARE_UNIT * FURTHEST * of_numbers.min()) if of_numbers.size else 0.0


def _ratio_noise(measure: Measure, *, has_model: bool = False) -> Floats:
    """One patient moves each entry by at most `FURTHEST` times its noise."""
    denominators = DETAIL * measure.noise
    numerators = measure.noise
    if has_model:  # every patient then counts in both arms, however small a usual weight is in one of them
        denominators = np.minimum(denominators, DETAIL * measure.rows_noise)
        denominators = np.maximum(denominators, measure.most_rows / FURTHEST)
        numerators = np.maximum(numerators, measure.most_rows / (2 * FURTHEST))
    deviations = np.concatenate([denominators, numerators])
    furthest = FURTHEST * deviations
    if has_model:  # a denominator then counts rows, with no weights
        furthest[DENOMINATORS] = measure.most_rows
    # She moves the square of her cluster's sum by twice that sum for each unit that she adds to it.
    in_cluster = measure.plan.rows_in_cluster / measure.plan.rows_each * measure.usual_weight
    sizes = np.maximum(furthest, 2 * np.concatenate([in_cluster, in_cluster * measure.what.spread]))
    products = [max(furthest[i] * sizes[j], furthest[j] * sizes[i]) / FURTHEST for i, j in PAIRS]
    difference = (deviations * sizes)[NUMERATORS].max()
    weights = measure.rows_noise if has_model else measure.noise
    squared_weights = weights * np.maximum(FURTHEST * weights, 2 * in_cluster)
    return np.concatenate([deviations, products, [difference], squared_weights])


def _interval_noise(measure: Measure) -> Floats:
    """An event falls in one interval, but takes a patient out of the exposure of all that follow."""
    intervals = len(measure.edges) - 1
    by_row = DETAIL * floats([1.0, 1.0, math.sqrt(intervals)])
    return np.broadcast_to(by_row[:, None, None] * measure.noise[:, None], (3, 2, intervals))
