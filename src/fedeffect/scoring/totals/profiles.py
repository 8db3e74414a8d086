"""What some rows add to the regression of their doubly robust scores on the traits' features."""

from collections.abc import Collection, Iterator, Mapping
from itertools import pairwise

import numpy as np

from fedeffect.cohort.rows import Block
from fedeffect.exact.maths import Floats, floats
from fedeffect.learner.interface import Fitted
from fedeffect.messages.score import sealed
from fedeffect.messages.score.effect_features import UNIT, EffectFeatures
from fedeffect.messages.score.effect_traits import Bins, Trait
from fedeffect.messages.score.plan import FURTHEST, LEAST_NOISE, ScorePlan
from fedeffect.scoring.totals.measures import Modelled
from fedeffect.scoring.totals.weighted import ONE, Named, WeightedRows, rounded
from fedeffect.study.conditions import Mask

_CHUNK_PATIENTS = 2048  # their features stay in the processor's cache
_LONGEST = 2.0
"""A row with a longer vector of features counts for less, which depends on its traits alone."""
_WEIGHT_UNIT = 256


def bins_of(features: EffectFeatures, block: Block, unknown: Collection[Trait]) -> dict[Trait, Bins]:
    """Every row is blank in a trait that is `unknown` at this site."""
    bins = {}
    for trait in features.traits:
        codes = block.codes if trait.column else block.subgroups
        bins[trait] = trait.bins(codes[trait.source]) * (trait not in unknown)
    return bins


def profile_sums(
    plan: ScorePlan,
    features: EffectFeatures,
    bins: Mapping[Trait, Bins],
    rows: WeightedRows,
    fitted: Fitted,
    outcome: Modelled,
) -> Iterator[Named]:
    """Whole numbers, which `profile_parts` reads."""
    unlikely = _unlikely(plan, fitted)
    starts = np.flatnonzero(rows.first)[::_CHUNK_PATIENTS].tolist()
    for start, stop in pairwise([*starts, len(rows.first)]):
        chunk = slice(start, stop)
        its_bins = {trait: each[chunk] for trait, each in bins.items()}
        modelled = Modelled(outcome.means[:, chunk], outcome.residual[chunk], outcome.recorded[chunk])
        its_rows = rows.take(np.arange(start, stop))
        sums = _chunk_sums(
            plan, features, its_bins, its_rows, modelled, unlikely[:, chunk], fitted.expected[chunk]
        )
        yield {name: each.astype(np.int64).ravel() for name, each in sums.items()}


def profile_parts(plan: ScorePlan, sums: Named) -> dict[str, Floats]:
    furthest = FURTHEST * sealed.profile_noise(plan)
    units = {
        "mix": 1 / (UNIT * _WEIGHT_UNIT),
        "gram": 1 / (UNIT * UNIT * _WEIGHT_UNIT),
        "pull": furthest / (UNIT * ONE),
        "meat": furthest * furthest / (UNIT * UNIT * _WEIGHT_UNIT * _WEIGHT_UNIT),
        "bins": 1 / _WEIGHT_UNIT,
        "unlikely": 1 / (UNIT * _WEIGHT_UNIT),
    }
    parts = (part for part in sealed.score_layout(plan).parts if part.name in units)
    return {part.name: floats(sums[part.name]).reshape(part.shape) * units[part.name] for part in parts}


def _unlikely(plan: ScorePlan, fitted: Fitted) -> Mask:
    """For each row of the part "unlikely", and each arm in turn: whether a row of the cohort counts there."""
    in_tails = np.stack([1 - fitted.propensity, fitted.propensity]) < sealed.tail_chances(plan)[..., None]
    bands = np.zeros((len(in_tails) + 1, *in_tails.shape[1:]), bool)
    bands[:-1] = in_tails
    bands[1:-1] &= ~in_tails[:-1]
    if "observed" in fitted.means:
        bands[-1] = fitted.means["observed"] < sealed.TAILS[0] * plan.outcomes[0].recorded
    return bands.reshape(-1, len(fitted.propensity))


def _chunk_sums(
    plan: ScorePlan,
    features: EffectFeatures,
    bins: Mapping[Trait, Bins],
    rows: WeightedRows,
    outcome: Modelled,
    unlikely: Mask,
    expected: Floats,
) -> dict[str, Floats]:
    """Every product of matrices here is of whole numbers, and small enough to be exact in any order."""
    values = features.units(bins)
    plain = values[: features.plain]
    lengths = np.sqrt(np.einsum("kn,kn->n", values, values)) / UNIT
    kept = np.square(np.minimum(_LONGEST / lengths, 1.0))
    kept *= rows.share_within(FURTHEST * LEAST_NOISE * plan.rows_each)
    members = np.rint(rows.members * kept * _WEIGHT_UNIT)

    furthest = FURTHEST * sealed.profile_noise(plan)
    weights = rows.weights * outcome.recorded * kept
    sizes = weights * np.maximum(np.abs(outcome.residual), 1.0) * lengths  # an event must not lower a weight
    weights *= np.minimum(rows.room(sizes, np.full(2, furthest)), 1.0)
    errors = np.where(rows.treated, weights, -weights) * outcome.residual
    scores = errors + members / _WEIGHT_UNIT * (outcome.means[1] - outcome.means[0])
    if plan.is_own:
        departures = scores - members / _WEIGHT_UNIT * expected
        return {
            "mix": values @ members,
            "gram": _upper((plain * members) @ plain.T),
            "pull": plain @ rounded(departures / furthest),
        }
    leverages = rows.by_patient(np.rint(plain * (errors / furthest * _WEIGHT_UNIT)))
    return {
        "gram": _upper((values * members) @ values.T),
        "pull": values @ rounded(scores / furthest),
        "meat": _upper(leverages @ leverages.T),
        "bins": floats([bins[trait] == each for trait, each in features.counted]) @ members,
        "unlikely": (unlikely * members) @ values.T,
    }


def _upper(matrix: Floats) -> Floats:
    return matrix[np.triu_indices(len(matrix))]
