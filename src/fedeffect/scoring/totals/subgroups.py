"""The covariance of two subgroups' effects, which comes from the patients who are in both."""

from collections.abc import Sequence
from itertools import combinations

import numpy as np

from fedeffect.cohort.rows import Block
from fedeffect.messages.score.plan import Measure
from fedeffect.scoring.totals.measures import Modelled
from fedeffect.scoring.totals.weighted import ONE, Named, WeightedRows, rounded, summed


def shared_sums(
    subgroups: Sequence[Measure], block: Block, everyone: WeightedRows, outcome: Modelled
) -> Named:
    if len(subgroups) < 2:
        return {}
    errors = everyone.weights * outcome.recorded * outcome.residual
    errors = rounded(np.where(everyone.treated, errors, -errors))
    by_subgroup = {}
    for measure, inside in zip(subgroups, block.subgroups, strict=True):
        furthest = measure.furthest[:, None]
        control, treated = np.clip(
            everyone.by_patient(everyone.arms * inside * errors) / ONE, -furthest, furthest
        )
        by_subgroup[measure.name] = control + treated
    return {
        f"shared {first} {second}": summed(rounded(by_subgroup[first] * by_subgroup[second])[None])
        for first, second in combinations(by_subgroup, 2)
    }
