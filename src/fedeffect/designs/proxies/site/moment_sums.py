"""One pass over a site's leading rows, which gives the sums behind the bridges for each fold of patients."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort import blocks
from fedeffect.cohort.rows import Block, Cohort
from fedeffect.designs.proxies.moments import HEAVIEST, Moments
from fedeffect.designs.proxies.site.expansion import Expansion, in_own_arm
from fedeffect.designs.proxies.terms import CONSTANT, OUTCOME, Terms
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.learner.interface import Fitted, SiteFit
from fedeffect.messages.learner.request import LEADING_ROWS
from fedeffect.messages.score.plan import CLIP_FACTOR
from fedeffect.scoring.totals.weighted import Named, added
from fedeffect.study.conditions import Mask

FOLDS = 6
_BLOCK_ROWS = 8192
_UNIT = 1024.0  # each factor of a product is a whole multiple of one part in this


def folds_of(block: Block) -> NDArray[np.uint8]:
    return block.lots % FOLDS


@dataclass(frozen=True)
class MomentSums:
    """The first two axes of each are the fold and the arm."""

    gram: Floats
    even: Floats
    gap: Floats
    squared_weights: Floats
    patients: Floats
    counted: Floats
    """The patients, each by her `BridgeRows.room`."""
    outside: Floats
    """The patients who are not in the subgroup, if it is of one."""

    @classmethod
    def of(
        cls, expansion: Expansion, cohort: Cohort, models: SiteFit, room: float, subgroup: int | None = None
    ) -> "MomentSums":
        """A patient may move them `room` times as far as the noise on the network's sums allows."""

        def of_block(start: int, stop: int, fitted: Fitted) -> Named:
            block = cohort.block(start, stop)
            inside = np.ones_like(block.first) if subgroup is None else block.subgroups[subgroup]
            return _block_sums(expansion, block, inside, fitted, room)

        sums = added(models.each(of_block, _spans(cohort)))
        whole = {name: each / (_UNIT * _UNIT) for name, each in sums.items()}
        terms = expansion.plan.terms
        together = expansion.together[:, terms.owner[:, None], terms.owner]
        even = whole["even"] / together[:, : terms.linear, : terms.linear]
        return cls(
            whole["gram"] / together,
            even,
            whole["gap"],
            whole["squared weights"],
            floats(sums["patients"]),
            whole["counted"],
            floats(sums["outside"]),
        )

    def parts(self, expansion: Expansion) -> dict[str, Floats]:
        first, second = np.triu_indices(expansion.plan.terms.size)
        lacks = ~(expansion.usable[:, None] & expansion.usable)
        lacks[0, 0] = True
        return {
            "proxy gram": total(self.gram, 0)[:, first, second],
            "proxy even": total(total(self.even, 0), 0)[np.triu_indices(expansion.plan.terms.linear)],
            "proxy gap": total(self.gap, 0),
            "proxy squared weights": total(self.squared_weights, 0),
            "proxy absent": total(self.counted, 0)[:, None, None] * lacks,
        }

    def moments(self, terms: Terms, *, held_out: bool) -> Moments:
        """Those of all the rows, or for each fold those of the other folds."""

        def summed(by_fold: Floats) -> Floats:
            return total(by_fold, 0) - by_fold if held_out else total(by_fold, 0)

        gram = summed(self.gram)
        weights = np.maximum(gram[..., CONSTANT, CONSTANT], 1 / _UNIT)
        rows = weights * weights / np.maximum(summed(self.squared_weights), 1 / _UNIT)
        rows = np.maximum(np.minimum(rows, summed(self.patients)), 1 / _UNIT)
        sums = total(total(self.even, 0), 0)
        count = min(float(sums[CONSTANT, CONSTANT]), float(total(self.patients.ravel())))
        even = None if held_out else Moments.of_even_sums(sums, count, terms)
        return Moments(gram / weights[..., None, None], summed(self.gap) / weights[..., None], rows, even)


def _spans(cohort: Cohort) -> list[blocks.Span]:
    """Blocks of the leading rows, which never split a patient."""
    stop = min(cohort.rows, LEADING_ROWS)
    firsts = []
    for start in range(0, stop, _BLOCK_ROWS):
        found = np.flatnonzero(cohort.block(start, min(start + _BLOCK_ROWS, stop), ()).first)
        firsts += (start + found[:1]).tolist()
    return list(zip(firsts, [*firsts[1:], stop], strict=True))


def _block_sums(expansion: Expansion, block: Block, inside: Mask, fitted: Fitted, room: float) -> Named:
    """Every product of matrices here is of whole numbers, and small enough to be exact in any order."""
    plan = expansion.plan
    rows = expansion(block, fitted)
    treated = block.treated
    arms = np.stack([~treated, treated])
    standing = fitted.weights * rows.outcome_recorded
    share = in_own_arm(rows.room, treated)
    counted = standing * share
    weights = counted * rows.odds_share / in_own_arm(plan.usual_odds, treated)

    terms = in_own_arm(rows.terms, treated)
    sizes = weights * total(terms * terms, 0) / in_own_arm(plan.gram_noise, treated)
    weights = weights * _kept(block, sizes, room * CLIP_FACTOR)
    factors = np.rint(terms * np.sqrt(weights) * _UNIT)
    limited = np.rint(weights * _kept(block, weights, room * HEAVIEST) * _UNIT)

    linear = terms[: plan.terms.linear]
    even = counted * rows.even_share
    even = even * _kept(block, even * total(linear * linear, 0) / plan.even_noise, room * CLIP_FACTOR)
    even_factors = np.rint(linear * np.sqrt(even) * _UNIT)

    gaps = rows.terms * (rows.room * (1 - arms * standing) / plan.usual_odds[:, None])[:, None]
    gaps[:, OUTCOME] = 0.0
    sizes = np.sqrt(total(total(gaps * gaps, 1) / np.square(plan.gap_noise)[:, None], 0))
    gaps = np.rint(gaps * _kept(block, sizes, room * CLIP_FACTOR) * (_UNIT * _UNIT)).astype(np.int64)

    size = plan.terms.size
    shapes = {"gram": (size, size), "gap": (size,), "squared weights": (), "patients": (), "outside": ()}
    shapes |= {"even": (plan.terms.linear, plan.terms.linear), "counted": ()}
    sums = {name: np.zeros((FOLDS, 2, *shape), np.int64) for name, shape in shapes.items()}
    for fold, arm in np.ndindex(FOLDS, 2):
        in_fold = inside & (folds_of(block) == fold)
        chosen = in_fold & arms[arm]
        for name, whole in (("gram", factors[:, chosen]), ("even", even_factors[:, chosen])):
            sums[name][fold, arm] = whole @ whole.T
        sums["gap"][fold, arm] = gaps[arm][:, in_fold].sum(axis=1)
        sums["squared weights"][fold, arm] = limited[chosen] @ limited[chosen]
        sums["patients"][fold, arm] = np.count_nonzero(chosen & block.first)
        sums["counted"][fold, arm] = np.rint(share[chosen & block.first] * (_UNIT * _UNIT)).sum()
        sums["outside"][fold, arm] = np.count_nonzero(
            ~inside & arms[arm] & block.first & (folds_of(block) == fold)
        )
    return sums


def _kept(block: Block, sizes: Floats, most: float) -> Floats:
    """The share of each row that counts, if no patient's sizes may add up to more than this."""
    of_patients = np.add.reduceat(np.ceil(sizes * _UNIT), np.flatnonzero(block.first)) / _UNIT
    return (most / np.maximum(of_patients, most))[np.cumsum(block.first) - 1]
