"""Counts who is in each subgroup and flag, and decides which of them a site may release sums over."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation import blocks
from fedeffect.estimation.cohort.encoded import Block, EncodedCohort
from fedeffect.estimation.cohort.encoding import Number
from fedeffect.estimation.disclosure import FlagSpan, is_small, rounded
from fedeffect.estimation.nuisance.inputs import BLANK
from fedeffect.estimation.protocol import Limits, Workspace
from fedeffect.estimation.request import ScoreRequest
from fedeffect.estimation.score.basis import Basis
from fedeffect.estimation.score.isolation import isolating_number
from fedeffect.exact.random import Stream
from fedeffect.study.conditions import Mask

Counts = NDArray[np.int64]

_ROWS = 131_072
_MOST_ATOMS = 16_384
_PRIME = 2**31 - 1


@dataclass(frozen=True)
class Survey:
    subgroups: tuple[bool, ...]  # whether each may be released
    controls: tuple[bool, ...]
    controls_known: NDArray[np.float64]  # (2, controls): the share of each arm with the control recorded
    levelled: dict[int, float]  # basis columns to replace with a constant
    cells: dict[str, list[int]]
    arms_cross_safely: bool = False  # whether each arm's own Gram matrix may be released too


@dataclass(frozen=True)
class _Atoms:
    """The distinct patterns of (arm, flags...), each with its number of patients who have an outcome."""

    hashes: NDArray[np.unsignedinteger]
    patterns: Mask
    patients: Counts

    def merged(self, *others: "_Atoms") -> "_Atoms":
        parts = (self, *others)
        hashes, first, atom = np.unique(np.concatenate([part.hashes for part in parts]), True, True)
        patients = np.bincount(atom, np.concatenate([part.patients for part in parts])).astype(np.int64)
        return _Atoms(hashes, np.hstack([part.patterns for part in parts])[:, first], patients)


def take_survey(request: ScoreRequest, cohort: EncodedCohort, limits: Limits, workspace: Workspace) -> Survey:
    """Atoms are gathered until there are too many to hold. Fewer patients can only make the test stricter."""
    basis, question = request.basis, request.question
    if basis.size == 1 and not question.negative_controls:
        return Survey((), (), np.ones((2, 0)), {}, {})
    tallies: dict[str, Counts] = {}
    atoms = _Atoms(
        np.zeros(0, np.uint16), np.zeros((1 + len(basis.flag_columns), 0), bool), np.zeros(0, np.int64)
    )

    def count(start: int, stop: int) -> tuple[dict[str, Counts], Block, Mask]:
        block = cohort.block(start, stop, basis.covariates)
        codes = dict(zip(basis.covariates, block.codes, strict=True))
        flags = np.array(
            [block.treated, *(basis.flag(column, codes, block.subgroups) for column in basis.flag_columns)]
        )
        return _tally(request, block, flags), block, flags

    spans = ((start, start + _ROWS) for start in range(0, cohort.rows, _ROWS))
    for tally, block, flags in blocks.each_block(count, spans, workspace):
        if len(atoms.hashes) < _MOST_ATOMS:
            atoms = atoms.merged(_atoms(block, flags))
            tally["gathered"] = tally["recorded"]
        tallies |= {name: tallies.get(name, 0) + counts for name, counts in tally.items()}
    subgroups, levelled, cells = _choose_flags(request, atoms, tallies, limits)
    for column, term in enumerate(basis.terms, 1):
        if term.kind == "number" and is_small(_minority(request, term.source, tallies), limits).any():
            levelled[column] = 0.0
    while number := isolating_number(basis, cohort, subgroups, levelled, limits):
        levelled[number] = 0.0
    controls = (tallies["control patients"] >= limits.min_cell).all(0)
    cells["negative controls"] = tallies["control patients"][:, controls].ravel().tolist()
    complete = limits.min_cell == 1 or not any(cohort.census.unknown)
    by_arm = basis.by_arm and complete and _arms_cross_safely(basis, tallies, levelled, limits)
    known = np.maximum(tallies["control rows"], 1) / np.array(cohort.census.rows)[:, None]
    return Survey(subgroups, tuple(map(bool, np.ravel(controls))), known, levelled, cells, by_arm)


def _atoms(block: Block, flags: Mask) -> _Atoms:
    """Up to 16 flags are their own hash, and are then counted with no sorting."""
    count, known = len(flags), slice(None) if block.known.all() else block.known
    salts = 1 << np.arange(count, dtype=np.uint16) if count <= 16 else Stream("atoms").bits(count)
    hashes = np.zeros(flags.shape[1], salts.dtype)
    for flag, salt in zip(flags, salts, strict=True):
        hashes += flag * salt
    if count <= 16:
        hashes, first = hashes[known].astype(np.intp), block.first[known]
        rows = np.bincount(hashes, minlength=1 << count)
        patients = rows if first.all() else np.bincount(hashes[first], minlength=1 << count)
        seen = np.flatnonzero(rows).astype(np.uint16)
        return _Atoms(seen, seen & salts[:, None] != 0, patients[seen])
    return _Atoms(hashes[known], flags[:, known], block.first[known].astype(np.int64))


def _words(flags: Mask) -> NDArray[np.uint64]:
    packed = np.packbits(flags, axis=1)
    return np.pad(packed, ((0, 0), (0, -packed.shape[1] % 8))).view(np.uint64)


def _crossed(words: NDArray[np.uint64], rows: Mask) -> Counts:
    """How many of these rows have each pair of flags, counted 64 at a time."""
    return np.array(
        [np.bitwise_count(flag & words).sum(1, dtype=np.int64) for flag in words & _words(rows[None])]
    )


def _tally(request: ScoreRequest, block: Block, flags: Mask) -> dict[str, Counts]:
    arms = (~block.treated, block.treated)
    counted = [arm & block.first & block.known for arm in arms]
    words = _words(np.vstack([np.ones_like(block.first), flags[1:]]))
    by_arm = np.array([_crossed(words, arm) for arm in arms])

    def among(rows: Mask) -> Counts:
        return by_arm if rows.all() else np.array([_crossed(words, arm & rows) for arm in arms])

    tally = {
        "patients": among(block.first).sum(0),
        "arms": by_arm,
        "recorded": among(block.known),
        "counted": among(block.first & block.known),
        "control rows": np.array([_counts(block.controls_known, arm) for arm in arms]),
        "control patients": np.array([_counts(block.controls_known, arm & block.first) for arm in arms]),
    }
    tally["rows"] = tally["arms"].sum(0)
    for index, codes in zip(request.basis.covariates, block.codes, strict=True):
        if isinstance(column := request.encoding.columns[index], Number) and column.typical:
            middle = column.encode(np.array([column.typical.centre]))[0]
            sides = np.array([(codes < middle) & (codes != BLANK), codes == middle, codes > middle])
            tally[f"sides {index}"] = np.array([_counts(sides, arm) for arm in counted])
    return tally


def _counts(flags: Mask, rows: Mask) -> Counts:
    return np.array([np.count_nonzero(flag & rows) for flag in flags], np.int64)


def _minority(request: ScoreRequest, covariate: int, tallies: dict[str, Counts]) -> Counts:
    """A number that nearly everyone shares is a flag for the rest."""
    sides, column = tallies[f"sides {covariate}"], request.encoding.columns[covariate]
    assert isinstance(column, Number)
    return sides.sum(1) - (sides[:, 1] if column.continuous else sides.max(1))


def _choose_flags(
    request: ScoreRequest, atoms: _Atoms, tallies: dict[str, Counts], limits: Limits
) -> tuple[tuple[bool, ...], dict[int, float], dict[str, list[int]]]:
    """Takes the flags in order, subgroups first. Flag f is row f of the tallies, whose row 0 is everyone."""
    basis, names = request.basis, sorted(request.question.subgroups)
    arms = [np.flatnonzero(atoms.patterns[0] == arm) for arm in (False, True)]
    spans = [FlagSpan(atoms.patients[arm], limits) for arm in arms]
    summed, levelled = [0], {}
    crossed: list[int] = []
    for flag, column in enumerate(basis.flag_columns, 1):
        tried = (span.extended(atoms.patterns[flag, arm]) for span, arm in zip(spans, arms, strict=True))
        axes = [new for new in tried if new is not None]
        safe = len(axes) == 2 and _same_ranks(tallies, [*summed, flag])
        if column <= len(names):
            empty = tallies["rows"][0, flag] == 0
            safe &= bool(empty or tallies["counted"][:, 0, flag].all())
        if safe:
            summed.append(flag)
            for span, new in zip(spans, axes, strict=True):
                span.accept(new)
        if safe and _crosses_safely(basis, (tallies["rows"], tallies["patients"]), crossed, flag, limits):
            crossed.append(flag)
        else:
            levelled[column] = min(
                float(rounded(tallies["rows"][0, flag], limits) / tallies["rows"][0, 0]), 1.0
            )
    inside = tallies["counted"][:, 0, summed]
    cells = {"subgroups and flags": inside.ravel().tolist()}
    cells["pairs of flags"] = tallies["patients"][np.ix_(crossed, crossed)].ravel().tolist()
    return tuple(flag in summed for flag in range(1, len(names) + 1)), levelled, cells


def _same_ranks(tallies: dict[str, Counts], flags: Sequence[int]) -> bool:
    """Flags that the atoms tie together might differ in a few later rows, or in a few with no outcome."""
    chosen = np.ix_(flags, flags)
    pairs = zip(tallies["gathered"], tallies["arms"], strict=True)
    return all((some == every).all() or _rank(some[chosen]) == _rank(every[chosen]) for some, every in pairs)


def _rank(matrix: Counts) -> int:
    work, rank = matrix % _PRIME, 0
    while work.any():
        row, column = np.argwhere(work)[0]
        work = (work * work[row, column] - work[:, column, None] * work[row]) % _PRIME
        rank += 1
    return rank


def _crosses_safely(
    basis: Basis, tallies: tuple[Counts, Counts], crossed: list[int], flag: int, limits: Limits
) -> bool:
    """The Gram matrix cross-tabulates every two modifiers or subgroups, so no such cell may be small."""
    groups: dict[tuple[bool, int], list[int]] = {}
    for member in (*crossed, flag):
        term = basis.terms[basis.flag_columns[member - 1] - 1]
        own = groups.setdefault((term.kind == "subgroup", term.source), [0])
        own.append(member)
    for other in [[0], *groups.values()]:
        if other is not own:
            rows, patients = (_cross_table(counts[np.ix_(own, other)]) for counts in tallies)
            if ((rows > 0) & (patients < limits.min_cell)).any():
                return False
    return True


def _arms_cross_safely(
    basis: Basis, tallies: dict[str, Counts], levelled: dict[int, float], limits: Limits
) -> bool:
    flags = [flag for flag, column in enumerate(basis.flag_columns, 1) if column not in levelled]
    return all(
        _crosses_safely(basis, arm, flags[:at], flag, limits)
        for arm in zip(tallies["arms"], tallies["counted"], strict=True)
        for at, flag in enumerate(flags)
    )


def _cross_table(counts: Counts) -> Counts:
    """Turns the margins in row and column 0 into the cells of those who have none of the levels."""
    counts[0] -= counts[1:].sum(0)
    counts[:, 0] -= counts[:, 1:].sum(1)
    return counts
