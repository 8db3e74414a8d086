"""What some rows add to the regression of their doubly robust scores on the traits' features."""

from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.rows import Block
from fedeffect.exact import whole
from fedeffect.exact.features import take
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.exact.row_sums import ONE, Whole, masked_sums, rounded
from fedeffect.exact.rows import Shorts
from fedeffect.learner.interface import Fitted
from fedeffect.messages.score import sealed
from fedeffect.messages.score.effect_features import UNIT, EffectFeatures
from fedeffect.messages.score.effect_traits import Bins, Trait
from fedeffect.messages.score.plan import CLIP_FACTOR, LEAST_NOISE, ScorePlan
from fedeffect.scoring.totals.checks import in_tails
from fedeffect.scoring.totals.measures import Modelled
from fedeffect.scoring.totals.weighted import Named, WeightedRows
from fedeffect.study.conditions import Mask

_CHUNK_PATIENTS = 8000  # their features stay in the processor's cache
_LONGEST = 2 * UNIT - 2
"""A row with a longer vector of features counts for less, which depends on its traits alone."""
_FINEST_LEVERAGE = 16.0  # usual patients at a bound


def bins_of(features: EffectFeatures, block: Block, unknown: Collection[Trait]) -> dict[Trait, Bins]:
    """Every row is blank in a trait that is `unknown` at this site."""
    bins = {}
    for trait in features.traits:
        codes = (block.codes if trait.column else block.subgroups)[trait.source]
        bins[trait] = np.zeros(len(codes), np.int16) if trait in unknown else trait.bins(codes)
    return bins


def profile_sums(
    plans: Sequence[ScorePlan],
    features: EffectFeatures,
    bins: Mapping[Trait, Bins],
    rows: WeightedRows,
    fitted: Fitted,
    outcome: Modelled,
) -> Iterator[Named]:
    """Whole numbers, which `profile_parts` reads. A site's own plan shares the network's sums."""
    plan = plans[0]
    places = features.places(bins)
    share = rows.share_within(CLIP_FACTOR * LEAST_NOISE * plan.rows_hidden)
    members = rows.members * share
    weights = rows.weights * outcome.recorded * share
    effects = outcome.means[1] - outcome.means[0]
    unlikely = _unlikely(plan, fitted)
    is_counted = np.array([bins[trait] == each for trait, each in features.counted])

    starts = np.flatnonzero(rows.first)[::_CHUNK_PATIENTS].tolist()
    for start, stop in pairwise([*starts, len(rows.first)]):
        chunk = slice(start, stop)
        its_rows = replace(rows, treated=rows.treated[chunk], first=rows.first[chunk])
        values, lengths = features.products.at(places[:, chunk], _LONGEST)
        plain = values[: features.plain]
        shrunk = _LONGEST / np.maximum(floats(lengths), _LONGEST)
        its_members = members[chunk] * shrunk
        its_weights = weights[chunk] * shrunk
        residual = outcome.residual[chunk]
        # An event must not lower a weight.
        sizes = its_weights * np.maximum(np.abs(residual), plan.unexplained) * (lengths * shrunk / UNIT)
        unlimited = its_weights * residual * (2.0 * its_rows.treated - 1)

        for each in plans:
            furthest = CLIP_FACTOR * sealed.profile_noise(each)
            if each.has_frequent_patients:
                of_row = CLIP_FACTOR * sealed.profile_noise(each.headline.if_even.plan)
                errors = unlimited * of_row / np.maximum(sizes, of_row)
            else:
                errors = its_rows.held(unlimited, sizes, np.full(2, furthest))
            scores = errors + its_members * effects[chunk]
            scores -= its_members * (fitted.expected[chunk] if each.is_own else each.headline.usual_effect)
            if each.has_frequent_patients:
                kept = _kept(its_rows, values, scores / furthest)
                scores, errors = scores * kept, errors * _kept(its_rows, plain, errors / furthest)
            if each.is_own:
                yield {"own pull": _times(values[: features.own], _in_two(scores / furthest))}
                continue
            leverages = its_rows.by_patient(_scaled(plain, errors / _leverage_unit(plan)))
            yield {
                "meat": _gram(leverages),
                "pulls": _times(values, np.vstack([_in_two(scores / furthest), its_members])),
            }

        is_even = (members[chunk] == 1).all()
        few = np.flatnonzero(unlikely[:, chunk].any(axis=0))
        yield {
            "gram": whole.gram(values).ravel()
            if is_even
            else _gram(_scaled(values, np.sqrt(members[chunk]))),
            "bins": masked_sums(is_counted[:, chunk], its_members * shrunk),
            "unlikely": _times(take(values, few), unlikely[:, start + few] * its_members[few]),
        }


def profile_parts(plan: ScorePlan, sums: Named) -> dict[str, Floats]:
    plain, every, _ = plan.features
    furthest = CLIP_FACTOR * sealed.profile_noise(plan)
    gram = sums["gram"].reshape(every, every) / (UNIT * UNIT)
    *pull, mix = sums["pulls"].reshape(3, -1) / (UNIT * ONE)
    if plan.is_own:
        return {
            "mix": mix,
            "gram": _upper(gram[:plain, :plain]),
            "pull": _joined(*sums["own pull"].reshape(2, -1)) * (furthest / (UNIT * ONE)),
        }
    return {
        "gram": _upper(gram),
        "pull": _joined(*pull) * furthest,
        "meat": _upper(sums["meat"].reshape(plain, plain) * np.square(_leverage_unit(plan) / UNIT)),
        "bins": sums["bins"] / ONE,
        "unlikely": sums["unlikely"].reshape(-1, 2, every) / (UNIT * ONE),
    }


def _kept(rows: WeightedRows, values: Shorts, terms: Floats) -> Floats:
    """The share of each row that may count, if no patient's features times terms are to be longer than 1."""
    lengths = np.sqrt(total(np.square(rows.by_patient(values * rounded(terms))), 0)) / (UNIT * ONE)
    return 1 / np.maximum(lengths, 1.0)[rows.patient]


def _unlikely(plan: ScorePlan, fitted: Fitted) -> Mask:
    """For each row of the part "unlikely", and each arm in turn: whether a row of the cohort counts there."""
    bands = in_tails(plan, fitted.described if plan.as_weighted else fitted.propensity)
    bands[1:] &= ~bands[:-1]
    bands[-1] = False
    if "observed" in fitted.means:
        bands[-1] = fitted.means["observed"] < sealed.TAILS[0] * plan.outcomes[0].recorded
    return bands.reshape(-1, len(fitted.propensity))


def _leverage_unit(plan: ScorePlan) -> float:
    """In a very large study, the most that a patient may add would round a usual one to nothing."""
    usual = float(plan.headline.usual_weight.max()) * plan.outcomes[0].reach
    return min(CLIP_FACTOR * sealed.profile_noise(plan), _FINEST_LEVERAGE * usual)


def _scaled(values: Shorts, factors: Floats) -> NDArray[np.float32]:
    products = values * factors.astype(np.float32)
    return np.rint(products, out=products)


def _gram(values: NDArray[np.float32]) -> Whole:
    return whole.gram(values.clip(-whole.GRAM_LIMIT, whole.GRAM_LIMIT, out=values).astype(np.int16)).ravel()


def _in_two(terms: Floats) -> Floats:
    """The terms, and what rounding takes from them, magnified. A light patient's may be under one step."""
    return floats([terms, terms * ONE - rounded(terms)])


def _joined(coarse: Floats, fine: Floats) -> Floats:
    return coarse + fine / ONE


def _times(values: Shorts, terms: Floats) -> Whole:
    return whole.multiply(values, rounded(terms)).T.astype(np.int64).ravel()


def _upper(matrix: Floats) -> Floats:
    return matrix[np.triu_indices(len(matrix))]
