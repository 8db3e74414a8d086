"""Where the fit starts from. Mixtures have many local optima, so the starts decide what can be found.

The limits here are judgements. They shape only the starts, which the fit then refines.
"""

from collections.abc import Iterator

import numpy as np

from ...combining.transfer.evidence import LEVEL, PARTS, SHAPE, Evidence, median
from ...combining.transfer.families import FIRST_RIDGE
from ...combining.transfer.logspace import log_add, log_total
from ...combining.transfer.model import HierarchicalModel, Iterate
from ...exact.linalg import dot, matvec, transpose
from ...exact.maths import Floats, exp, floats, total

Cut = tuple[float, Floats]
"""How strongly the sites on the two sides differ, and a 1 for each site on the new side."""


def wide(evidence: Evidence) -> Iterate:
    """A start with a spread so wide that every site has about an equal vote."""
    spread = np.full(len(PARTS), max(0.05 * 0.05, median(evidence.variance)))
    return Iterate(np.ones((evidence.sites, 1)), spread, FIRST_RIDGE)


def narrow(evidence: Evidence, model: HierarchicalModel) -> Iterate:
    """A start with a tight core about the median site. From a wide one, outliers can inflate the spread."""
    residual = _residuals(evidence, model, 0)
    residual -= median(residual)
    spread = np.minimum(model.next.spread, _robust_spread(evidence, model, residual))
    core = floats(residual * residual < 9 * (evidence.variance + spread[LEVEL]))
    return Iterate(core[:, None], spread, model.next.ridge, 0.1)


def fixed_by_size(evidence: Evidence, single: HierarchicalModel) -> Iterator[Iterate]:
    """Two families cut at a fixed size. They catch a shift in small sites that no one of them could show."""
    rank = np.argsort(np.argsort(evidence.rows, kind="stable"), kind="stable")
    for cut in sorted({evidence.sites // part for part in (2, 3, 5)} - {0, 1}):
        fixed = floats(np.column_stack([rank >= cut, rank < cut]))
        yield Iterate(
            fixed * single.next.core, single.next.spread, _loose_ridge(evidence, single), fixed=fixed
        )


def splits(evidence: Evidence, model: HierarchicalModel) -> Iterator[Iterate]:
    """One more family: the best cut of any family by level, by shape, by both together, and by size."""
    member = exp(log_add(model.log_core, log_total(model.log_tail)))
    families = range(model.families.count)
    residuals = np.column_stack([_residuals(evidence, model, k) for k in families])
    pulls = [_pulls(evidence, model, k, member[:, k]) for k in families]
    ways = [
        [_by_level(residuals[:, k], member[:, k]) for k in families],
        [_by_direction(pull) for pull in pulls],
        [_along(evidence.rows, pull) for pull in pulls],
    ]
    if evidence.columns > 1:
        ways.append([_by_direction(pull[:, 1:]) for pull in pulls])
    for cuts in ways:
        family = int(np.argmax([strength for strength, _ in cuts]))
        core = np.column_stack([member, member[:, family] * cuts[family][1]])
        core[:, family] -= core[:, -1]
        label, residual = np.argmax(core, 1), dot(member, residuals)
        for k in np.unique(label):
            residual[label == k] -= median(residual[label == k])
        spread = model.next.spread.copy()
        spread[LEVEL] = min(spread[LEVEL], _robust_spread(evidence, model, residual))
        core *= (residual * residual < 16 * (evidence.variance + spread[LEVEL]))[:, None]
        yield Iterate(core, spread, _loose_ridge(evidence, model))


def _residuals(evidence: Evidence, model: HierarchicalModel, family: int) -> Floats:
    return evidence.own - matvec(evidence.mix, model.families.function(family)[0])


def _robust_spread(evidence: Evidence, model: HierarchicalModel, residual: Floats) -> float:
    """The between-site variance, from the median squared residual, which is about half of the mean one."""
    return max(median(2 * residual * residual - evidence.variance), float(model.spread_grid[0]))


def _loose_ridge(evidence: Evidence, model: HierarchicalModel) -> Floats:
    """Prior variances wide enough that a new family's level can reach its sites in one sweep."""
    deviation = evidence.own - median(evidence.own)
    between = float(dot(deviation, deviation)) / evidence.sites
    loose = np.maximum(FIRST_RIDGE, [0.0, between, model.next.spread[SHAPE]])
    return np.concatenate([model.next.ridge[:1], np.maximum(model.next.ridge, loose)[1:]])


def _pulls(evidence: Evidence, model: HierarchicalModel, family: int, member: Floats) -> Floats:
    """(site, column): standardised residuals about the family's mean, capped so that none dominates."""
    beta, _ = model.families.function(family)
    pull = evidence.gradient(SHAPE, beta) / np.sqrt(evidence.variance + model.guess.spread[SHAPE])[:, None]
    pull[:, 0] = _residuals(evidence, model, family) / np.sqrt(evidence.variance + model.guess.spread[LEVEL])
    return _centred(np.clip(pull, -4.0, 4.0), member)


def _centred(values: Floats, member: Floats) -> Floats:
    return member[:, None] * (values - matvec(transpose(values), member) / (total(member) + 1e-9))


def _by_level(residual: Floats, member: Floats) -> Cut:
    """The best cut by level. A tenth at each end is winsorised, since a few outliers are not a family."""
    inner = np.sort(residual)[[len(residual) // 10 + 1, -(len(residual) // 10) - 2]]
    return _along(residual, _centred(np.clip(residual, *inner)[:, None], member))


def _by_direction(pull: Floats) -> Cut:
    """The two sides of the leading principal direction, found by power iteration from the first column."""
    along = pull[:, 0]
    for _ in range(20):
        direction = matvec(transpose(pull), along)
        along = matvec(pull, direction / np.sqrt(dot(direction, direction) + 1e-100))
    return float(dot(along, along)), floats(along > 0)


def _along(key: Floats, pull: Floats) -> Cut:
    """The value of `key` below which the sites pull most unlike those above."""
    order = np.argsort(key, kind="stable")
    running, below = np.add.accumulate(pull[order], 0)[:-1], np.arange(1, len(key))
    strength = dot(running, running) * len(key) / (below * (len(key) - below))
    side = np.zeros(len(key))
    side[order[: int(np.argmax(strength)) + 1]] = 1.0
    return float(np.max(strength)), side
