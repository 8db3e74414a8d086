"""A subgroup that leaves out next to nobody stays closed, and the whole cohort's sums stand for it."""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from ...exact.linalg import matmul
from ...exact.maths import Floats, floats, total
from ...messages.score.plan import Measure, ScorePlan
from ...messages.score.sealed import COMPETING, EVENTS, EXPOSED, subgroup_counts
from ...messages.sums import ARMS, Total

_MOST_OUTSIDE = 21  # patients: as many as the default floor could keep closed in one arm
LEAST_INSIDE = 0.8  # of each arm


def with_whole_subgroups(plan: ScorePlan, found: Total) -> Total:
    sums, variances = dict(found.sums), dict(found.variances)
    for measure in plan.measures():
        subgroup = measure.population_plan.subgroup
        if subgroup is None or f"means {measure.name}" in sums:
            continue
        inside, outside = found.patients[list(subgroup_counts(subgroup))].reshape(2, 2)
        if total(outside) < _MOST_OUTSIDE and (inside >= LEAST_INSIDE * found.patients[list(ARMS)]).all():
            sums |= _of_the_headline(measure, found.sums, are_variances=False)
            variances |= _of_the_headline(measure, found.variances, are_variances=True)
    return replace(found, sums=sums, variances=variances)


def _of_the_headline(
    measure: Measure, parts: Mapping[str, Floats], *, are_variances: bool
) -> dict[str, Floats]:
    headline = measure.plan.headline
    named = (name.rpartition(" ") for name in parts)
    found = {kind: parts[f"{kind} {whose}"] for kind, _, whose in named if whose == headline.name}
    if "intervals" in found:
        fine, coarse = floats(headline.edges), floats(measure.edges)
        found["intervals"] = _merged(found["intervals"], fine, coarse, are_variances)
    return {f"{kind} {measure.name}": part for kind, part in found.items()}


def _merged(intervals: Floats, fine: Floats, coarse: Floats, are_variances: bool) -> Floats:
    """A patient with an event stays exposed until the end of the longer interval."""
    within = floats((fine[:-1, None] >= coarse[:-1]) & (fine[1:, None] <= coarse[1:]))
    shares = within * np.diff(fine)[:, None] / np.diff(coarse)
    remaining = within * (coarse[1:] - fine[1:, None]) / np.diff(coarse)
    if are_variances:
        shares, remaining = np.square(shares), np.square(remaining)
    exposed = matmul(intervals[EXPOSED], shares) + matmul(intervals[EVENTS] + intervals[COMPETING], remaining)
    return np.stack([matmul(intervals[EVENTS], within), matmul(intervals[COMPETING], within), exposed])
