"""Which terms a large site may propose, or train a neural network on.

A rule or level covers only the patients for whom it holds, and two can be compared. So a term is withheld if
it holds for too few, or differs from an earlier one in too few. Counts are of patients' first rows in a
subsample, which can only understate them.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial
from itertools import chain, pairwise

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.model_rows import ModelRows, Recoded
from fedeffect.exact import features as exact
from fedeffect.exact.features import Shape
from fedeffect.exact.rows import Shorts, Words, look_up, pack, pair_counts
from fedeffect.learner.search.fit_sample import FitSample
from fedeffect.messages.learner.linear import Index
from fedeffect.messages.learner.problem import Covariate
from fedeffect.messages.learner.terms import REACH, DesignColumns, Map, Term

Counts = NDArray[np.int32]

_COUNTED_ROWS = 32768  # a judgement: more would take longer, and let rarer terms be sent
_WORDS = 64  # `pair_counts` is quickest on a multiple of so many
_MOST_LEVELS = 256  # a level is stored in a byte


@dataclass(frozen=True)
class ReleasableTerms:
    allowed: NDArray[np.bool_]
    cells: Counts
    """The fewest patients behind each allowed term, in any sum or difference checked."""


def _merged(levels: dict[int, Shorts], rows: ModelRows) -> Shorts:
    codes = rows.codes.copy()
    for covariate, table in levels.items():
        look_up(table, rows.codes[covariate], codes[covariate])
    return codes


def without_rare_levels(sample: FitSample, covariates: Sequence[Covariate], least: int) -> FitSample:
    """The sample, with each category's rare levels recoded as its commonest.

    If they were only withheld, their sums would follow by subtraction from the other levels'.
    """
    counts = {j: np.zeros(each.levels, np.int64) for j, each in enumerate(covariates) if each.levels > 2}
    for block in sample.first(_COUNTED_ROWS).chunks():
        counted = np.flatnonzero(block.first & block.known.all(axis=0))
        for j, count in counts.items():
            count += np.bincount(block.codes[j, counted], minlength=len(count))
    levels = {}
    for j, count in counts.items():
        if count.min() < least:
            recoded = np.where(count < least, count.argmax(), np.arange(len(count)))
            levels[j] = np.resize(recoded, _MOST_LEVELS).astype(np.int16)
    if not levels:
        return sample
    return replace(sample, cohort=Recoded(sample.cohort, partial(_merged, levels)))


def view(sample: FitSample, columns: DesignColumns, terms: Sequence[Term], least: int) -> ReleasableTerms:
    """What may be sent, over the rows with all the sample's labels. The constant must come first.

    A term times the arm, with the term itself, gives away each arm's sum. So its cells are counted by arm.
    """
    groups = _comparable(terms)
    order = np.array(list(dict.fromkeys([*chain.from_iterable(groups), *range(len(terms))])))
    ends = np.cumsum([0, *map(len, groups)]).tolist()
    holds, together = _count(sample.first(_COUNTED_ROWS), columns.compile([terms[at] for at in order]), ends)
    sizes = holds[:, order.argsort()]
    by_arm = np.array([columns.arm in term for term in terms])
    cells = np.where(by_arm, sizes.min(axis=0), sizes.sum(axis=0))
    allowed = cells >= least
    _hide_remainders(allowed, columns, terms, sizes.sum(axis=0))
    for group, both in zip(groups, together, strict=True):
        own = sizes[:, group]
        apart = own[:, :, None] + own[:, None, :] - 2 * both
        if not by_arm[group[0]]:
            own = own.sum(axis=0, keepdims=True)
            apart = apart.sum(axis=0, keepdims=True)
        if group[0] < 2:
            outside = own[:, :1, None] - apart  # what the two leave of the group's first term
            apart = np.where(outside > 0, np.minimum(apart, outside), apart)
        _withhold_close(allowed, cells, group, apart.min(axis=0), least)
    return ReleasableTerms(allowed, cells[allowed])


def _withhold_close(
    allowed: NDArray[np.bool_], cells: Counts, group: Index, apart: Counts, least: int
) -> None:
    """Withholds each term of the group that too few patients tell from an earlier one that is allowed."""
    for at, term in enumerate(group):
        cells[term] = apart[at, :at][allowed[group[:at]]].min(initial=cells[term])
        allowed[term] &= cells[term] >= least


def _comparable(terms: Sequence[Term]) -> list[Index]:
    """Groups of terms that could differ in only a few patients.

    Those are terms that are the same but for their steps and indicators, and for where their hinges start.
    """
    groups = defaultdict(list)
    for at, term in enumerate(terms):
        smooth = (a for a in term if a.shape != Shape.RAMP or abs(a.width) >= REACH)
        groups[tuple(a._replace(start=0) if a.shape == Shape.RAMP else a for a in smooth)].append(at)
    return [np.array(group) for group in groups.values() if len(group) > 1]


def _count(sample: FitSample, fmap: Map, ends: Sequence[int]) -> tuple[Counts, list[Counts]]:
    """In each arm, the patients for whom each term is not zero; and likewise each pair within a group.

    The groups are the map's leading terms, one after another.
    """
    holds = np.zeros((2, len(fmap)), np.int32)
    together = [np.zeros((2, end - start, end - start), np.int32) for start, end in pairwise(ends)]
    bits = []
    for chunk in sample.chunks():
        counted, treated = chunk.first & chunk.known.all(axis=0), chunk.codes[-1] == 1
        rows = [np.flatnonzero(counted & (treated == arm)) for arm in (0, 1)]
        bits.append([pack(fmap.features(exact.take(chunk.codes, own)) != 0) for own in rows])
    for arm, parts in enumerate(zip(*bits, strict=True)):
        holds[arm] = np.bitwise_count(support := np.hstack(parts)).sum(axis=1)
        for (start, end), sums in zip(pairwise(ends), together, strict=True):
            sums[arm] = _shared_bits(support[start:end])
    return holds, together


def _shared_bits(masks: Words) -> Counts:
    """For each two masks, the bits that are set in both."""
    padded = np.zeros((len(masks), -(-masks.shape[1] // _WORDS) * _WORDS), masks.dtype)
    padded[:, : masks.shape[1]] = masks
    lower = pair_counts(padded).astype(np.int32)
    return np.maximum(lower, lower.T)


def _hide_remainders(
    allowed: NDArray[np.bool_], columns: DesignColumns, terms: Sequence[Term], sizes: Counts
) -> None:
    """Where a category has a withheld level, withholds its next rarest too, to prevent subtraction."""
    groups = defaultdict(list)
    for at, term in enumerate(terms):
        atoms = [atom for atom in term if atom != columns.arm]
        if sizes[at] and len(atoms) == 1 and columns.is_indicator(atoms[0].source):
            groups[columns.covariate[atoms[0].source[0][0]], len(term)].append(at)
    for members in map(np.array, groups.values()):
        shown = members[allowed[members]]
        if 0 < len(shown) < len(members):
            allowed[shown[sizes[shown].argmin()]] = False
