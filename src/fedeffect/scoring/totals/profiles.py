"""What some rows add to the regression of their doubly robust scores on the modifiers' features."""

from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from fedeffect.cohort.rows import Block
from fedeffect.exact.maths import Floats, floats
from fedeffect.messages.score import sealed
from fedeffect.messages.score.effect_features import UNIT, EffectFeatures
from fedeffect.messages.score.plan import FURTHEST, LEAST_NOISE, ScorePlan
from fedeffect.scoring.totals.measures import Modelled
from fedeffect.scoring.totals.weighted import ONE, Named, WeightedRows, rounded

_CHUNK_PATIENTS = 4096  # their features stay in the processor's cache
_LONGEST = 2.0
"""A row with a longer vector of features counts for less, which depends on its modifiers alone."""
_WEIGHT_UNIT = 256


def profile_sums(
    plan: ScorePlan, features: EffectFeatures, block: Block, rows: WeightedRows, outcome: Modelled
) -> Iterator[Named]:
    """Whole numbers, which `profile_parts` reads. A site's own plan has only the mix of its patients."""
    starts = np.flatnonzero(rows.first)[::_CHUNK_PATIENTS].tolist()
    for start, stop in pairwise([*starts, len(rows.first)]):
        chunk = np.arange(start, stop)
        values = features.units({source: block.codes[source][start:stop] for source in features.sources})
        modelled = Modelled(outcome.means[:, chunk], outcome.residual[chunk], outcome.recorded[chunk])
        sums = _chunk_sums(plan, values, rows.take(chunk), modelled)
        yield {name: each.astype(np.int64) for name, each in sums.items()}


def profile_parts(plan: ScorePlan, sums: Named) -> dict[str, Floats]:
    furthest = FURTHEST * sealed.profile_noise(plan)
    units = {
        "mix": 1 / (UNIT * _WEIGHT_UNIT),
        "gram": 1 / (UNIT * UNIT * _WEIGHT_UNIT),
        "pull": furthest / (UNIT * ONE),
        "meat": furthest * furthest / (UNIT * UNIT * _WEIGHT_UNIT * _WEIGHT_UNIT),
    }
    return {name: floats(sums[name]) * unit for name, unit in units.items() if name in sums}


def _chunk_sums(plan: ScorePlan, values: Floats, rows: WeightedRows, outcome: Modelled) -> dict[str, Floats]:
    """Every product of matrices here is of whole numbers, and small enough to be exact in any order."""
    lengths = np.sqrt(np.einsum("kn,kn->n", values, values)) / UNIT
    kept = np.square(np.minimum(_LONGEST / lengths, 1.0))
    kept *= rows.share_within(FURTHEST * LEAST_NOISE * plan.rows_each)
    members = np.rint(rows.members * kept * _WEIGHT_UNIT)
    if plan.is_own:
        return {"mix": values @ members}

    furthest = FURTHEST * sealed.profile_noise(plan)
    errors = rows.weights * outcome.recorded * outcome.residual * kept
    errors *= np.minimum(rows.room(np.abs(errors) * lengths, np.full(2, furthest)), 1.0)
    errors = np.where(rows.treated, errors, -errors)
    scores = errors + members / _WEIGHT_UNIT * (outcome.means[1] - outcome.means[0])

    plain = values[: plan.features[0]]
    leverages = rows.by_patient(np.rint(plain * (errors / furthest * _WEIGHT_UNIT)))
    return {
        "gram": ((values * members) @ values.T)[np.triu_indices(len(values))],
        "pull": values @ rounded(scores / furthest),
        "meat": (leverages @ leverages.T)[np.triu_indices(len(plain))],
    }
