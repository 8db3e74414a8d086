"""Which of a map's terms a site may release sums for.

A sum over a rule or level covers only the patients for whom it holds, and two sums can be subtracted. So a
term that holds for too few is withheld, and one that differs from an earlier term in too few is replaced
by that term. Counts are of patients' first rows in a subsample, which can only understate them.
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
from fedeffect.learner.site.fit_sample import FitSample
from fedeffect.messages.learner.linear import Index
from fedeffect.messages.learner.problem import Covariate
from fedeffect.messages.learner.terms import REACH, DesignColumns, Map, Term

Counts = NDArray[np.int32]

WITHHELD = -1

_COUNTED_ROWS = 32768  # a judgement: more would take longer, and let rarer terms be sent
_WORDS = 64  # `pair_counts` is quickest on a multiple of so many
_MOST_LEVELS = 256  # a level is stored in a byte


@dataclass(frozen=True)
class ReleasableTerms:
    stand_in: Index
    """For each term: itself, an earlier term whose sums are sent in its place, or WITHHELD."""
    cells: Counts
    """The fewest patients behind each term that stands for itself, in any sum or difference checked."""

    @property
    def own(self) -> NDArray[np.bool_]:
        return self.stand_in == np.arange(len(self.stand_in))


def _merged(levels: dict[int, Shorts], rows: ModelRows) -> Shorts:
    codes = rows.codes.copy()
    for covariate, table in levels.items():
        look_up(table, rows.codes[covariate], codes[covariate])
    return codes


def without_rare_levels(
    samples: Sequence[FitSample], covariates: Sequence[Covariate], least: int
) -> list[FitSample]:
    """The samples, with each category's rare levels recoded as its commonest.

    If they were only withheld, their sums would follow by subtraction from the other levels'.
    """
    sizes = {j: covariate.levels for j, covariate in enumerate(covariates) if covariate.levels > 2}
    counts = {j: np.zeros((len(samples), size), np.int64) for j, size in sizes.items()}
    for at, sample in enumerate(samples):
        for block in sample.first(_COUNTED_ROWS).chunks():
            counted = np.flatnonzero(block.first & block.known.all(axis=0))
            for j, size in sizes.items():
                counts[j][at] += np.bincount(block.codes[j, counted], minlength=size)
    fewest = {j: count.min(axis=0) for j, count in counts.items()}
    levels = {
        j: np.resize(np.where(count < least, count.argmax(), np.arange(len(count))), _MOST_LEVELS).astype(
            np.int16
        )
        for j, count in fewest.items()
        if count.min() < least
    }
    if not levels:
        return list(samples)
    merged = replace(samples[0], cohort=Recoded(samples[0].cohort, partial(_merged, levels)))
    return [merged.fold(sample.held_out) for sample in samples]


def view(
    samples: Sequence[FitSample], columns: DesignColumns, terms: Sequence[Term], least: int
) -> ReleasableTerms:
    """What may be sent for every sample, over the rows with all its labels. The constant must come first.

    A term times the arm, with the term itself, gives away each arm's sum. So its cells are counted by arm.
    """
    groups = _comparable(terms)
    order = np.array(list(dict.fromkeys([*chain.from_iterable(groups), *range(len(terms))])))
    fmap, ends = columns.compile([terms[at] for at in order]), np.cumsum([0, *map(len, groups)]).tolist()
    holds, together = zip(*(_count(s.first(_COUNTED_ROWS), fmap, ends) for s in samples), strict=True)
    sizes, twin = np.array(holds)[:, :, order.argsort()], np.array([columns.arm in term for term in terms])
    cells = np.where(twin, sizes.min(axis=1), sizes.sum(axis=1)).min(axis=0)
    stand_in = np.where(cells >= least, np.arange(len(terms)), WITHHELD)
    _hide_remainders(stand_in, columns, terms, sizes.sum(axis=(0, 1)))
    for group, shared in zip(groups, zip(*together, strict=True), strict=True):
        own, both = sizes[:, :, group], np.array(shared)
        if not twin[group[0]]:
            own, both = (count.sum(axis=1, keepdims=True, dtype=np.int32) for count in (own, both))
        fewest = apart = own[..., None] + own[..., None, :] - 2 * both
        if group[0] < 2:
            outside = own[..., :1, None] - apart  # what the two leave of the group's first term
            fewest = np.where(outside > 0, np.minimum(apart, outside), apart)
        most = apart.sum(axis=1, dtype=np.int32).max(axis=0)
        _merge(stand_in, cells, group, fewest.min(axis=(0, 1)), most, least)
    return ReleasableTerms(stand_in, cells[stand_in == np.arange(len(terms))])


def _merge(stand_in: Index, cells: Counts, group: Index, fewest: Counts, most: Counts, least: int) -> None:
    """A term too close to an earlier one is replaced by it if they nearly agree, and otherwise withheld."""
    kept = np.zeros(len(group), bool)
    for at, term in enumerate(group):
        if stand_in[term] == WITHHELD:
            continue
        if len(close := np.flatnonzero(kept & (fewest[at] < least))):
            nearest = close[most[at, close].argmin()]
            stand_in[term] = group[nearest] if most[at, nearest] < 3 * least else WITHHELD
        else:
            cells[term], kept[at] = fewest[at, kept].min(initial=cells[term]), True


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
            sums[arm] = shared_bits(support[start:end])
    return holds, together


def shared_bits(masks: Words) -> Counts:
    """For each two masks, the bits that are set in both."""
    padded = np.zeros((len(masks), -(-masks.shape[1] // _WORDS) * _WORDS), masks.dtype)
    padded[:, : masks.shape[1]] = masks
    lower = pair_counts(padded).astype(np.int32)
    return np.maximum(lower, lower.T)


def _hide_remainders(stand_in: Index, columns: DesignColumns, terms: Sequence[Term], sizes: Counts) -> None:
    """Where a category has a withheld level, withholds its next rarest too, to prevent subtraction."""
    groups = defaultdict(list)
    for at, term in enumerate(terms):
        atoms = [atom for atom in term if atom != columns.arm]
        if sizes[at] and len(atoms) == 1 and columns.is_indicator(atoms[0].source):
            groups[columns.covariate[atoms[0].source[0][0]], len(term)].append(at)
    for members in map(np.array, groups.values()):
        if 0 < len(shown := members[stand_in[members] != WITHHELD]) < len(members):
            stand_in[shown[sizes[shown].argmin()]] = WITHHELD
