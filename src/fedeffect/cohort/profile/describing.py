"""Describes one column of a sample of patients, coarsely enough to leave the site."""

import math
from collections import Counter
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from fedeffect.cohort.profile.sample import in_order, rough_spread
from fedeffect.disclosure.decisions import always_enough, is_enough, lowered, margins
from fedeffect.disclosure.small_cells import rounded
from fedeffect.disclosure.thinning import some_of
from fedeffect.exact.maths import Floats
from fedeffect.messages.cohort.description import (
    FEW_VALUES,
    LONGEST_LEVEL,
    MOST_LEVELS,
    PROBABILITIES,
    Description,
    Kind,
    flag,
    level_of,
)
from fedeffect.messages.protocol import Limits
from fedeffect.study.table import Labels, Values, is_blank


def describe(
    values: Values,
    limits: Limits,
    most_levels: int = MOST_LEVELS,
    about: object = None,
    may_name: Callable[[str, int], bool] = lambda level, patients: True,
    share: float = 1.0,
) -> tuple[Description, list[int]]:
    """The description, and the number of patients in each of its levels or bins, for the release gate.

    `about` names patients whom a study has chosen. Every threshold and rounding then has noise. A
    formula's quantiles rest on that `share` of its values.
    """
    if about is None:
        limits = replace(limits, mu=math.inf)
    blank = is_blank(values)
    filled, least = int(np.count_nonzero(~blank)), max(limits.min_cell, math.ceil(limits.rows_per_entry))
    blanks = lowered(len(blank) - filled, len(blank), limits, "blanks", about)
    patients, blanks = rounded([len(blank), blanks], limits).tolist()

    def levels(counts: list[tuple[str, int]]) -> dict[str, int]:
        return {
            level: int(rounded(count, limits)) for level, count in sorted(counts) if may_name(level, count)
        }

    if isinstance(values, Labels):
        plenty = always_enough(limits)
        codes, counts = np.unique(values.codes[~blank], return_counts=True)
        found = ((values.levels[c], int(n)) for c, n in zip(codes, counts, strict=True) if n >= least)
        named = Counter({level: n for level, n in found if n >= plenty or is_enough(n, limits, level, about)})
        common = [(level, n) for level, n in named.most_common(most_levels) if len(level) <= LONGEST_LEVEL]
        return Description(Kind.TEXT, patients, blanks, levels(common)), [n for _, n in common]
    if not is_enough(filled, limits, "filled", about, least=2 * least):
        return Description(Kind.BLANK, patients, blanks), []
    ones = int(np.count_nonzero(values == 1))
    if not is_enough(filled - ones - int(np.count_nonzero(values == 0)), limits, "not a flag", about):
        return flag(patients, blanks, int(rounded(lowered(ones, filled, limits, "ones", about), limits))), []
    ordered = in_order(values)
    if share < 1:  # one patient at either end would set the rounding of the nearest cut
        ordered = some_of(ordered, max(int(share * filled), 2 * least), limits, about)
        ordered = ordered.clip(ordered[least // 2], ordered[-1 - least // 2])
    least = min(least + int(margins(1, limits, "bins", about)[0]), len(ordered) // 2)
    quantiles, bins = _quantiles(ordered, least)
    cuts, width = tuple(quantiles.tolist()), rough_spread(ordered)
    return Description(Kind.NUMBER, patients, blanks, levels(_few_values(ordered, least)), cuts, width), bins


def _few_values(ordered: Floats, least: int) -> list[tuple[str, int]]:
    """The values that enough patients share, if they are few and nearly everyone has one of them."""
    starts = np.flatnonzero(np.r_[True, ordered[1:] != ordered[:-1]])
    counts = np.diff(starts, append=len(ordered))
    common = np.flatnonzero(counts >= least)
    if len(common) > FEW_VALUES or 5 * counts[common].sum() < 4 * len(ordered):
        return []
    return [(level_of(ordered[starts[at]]), int(counts[at])) for at in common]


def _quantiles(ordered: Floats, least: int) -> tuple[Floats, list[int]]:
    """Quantiles at PROBABILITIES, and the patients in each bin between the cuts on which they rest.

    The cuts have at least `least` patients between them, and other quantiles are interpolated. So that no
    patient's own value shows, a cut is rounded to a fraction of the gap to its neighbours, unless `least`
    patients share it.
    """
    wanted = np.clip(np.rint(PROBABILITIES * len(ordered)), least, len(ordered) - least).astype(np.int64)
    ranks = [int(wanted[0])]
    for rank in wanted.tolist():
        if rank >= ranks[-1] + least:
            ranks.append(rank)
    cuts = ordered[ranks]
    gaps = ordered[np.array(ranks) + least - 1] - ordered[np.array(ranks) - least]
    neighbours = np.r_[cuts[0], cuts, cuts[-1]]
    step = np.ldexp(1.0, np.frexp(np.maximum(gaps, (neighbours[2:] - neighbours[:-2]) / 4))[1] - 3)
    shared = np.searchsorted(ordered, cuts, "right") - np.searchsorted(ordered, cuts, "left") >= least
    cuts = np.maximum.accumulate(np.where(shared, cuts, np.rint(cuts / step) * step + 0.0))
    below = np.searchsorted(ranks, wanted, "right") - 1
    above = np.minimum(below + 1, len(ranks) - 1)
    along = (wanted - np.take(ranks, below)) / np.maximum(np.take(ranks, above) - np.take(ranks, below), 1)
    along = np.where(shared[below] & shared[above], np.rint(along), along)
    quantiles = np.maximum.accumulate(cuts[below] + along * (cuts[above] - cuts[below]))
    return quantiles, np.diff([0, *ranks, len(ordered)]).tolist()
