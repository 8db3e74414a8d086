"""Finds patients whom nobody treats, or everybody does, and allows for what their effect could be.

For them one arm's outcome is never seen, and the models can only guess it. The guess stays in the estimate,
but the interval allows for any value that the outcome can take, which is Manski's bound. So it holds the
whole cohort's effect, as a subgroup's holds the subgroup's. The overlap population gives them no weight.

A site looks along every covariate, since a smooth model can miss a rule such as "never over 85", and along
the fitted propensity, which finds combinations. An arm is *closed* to the patients so found.

journal/no-overlap.md gives the reasons for _CLIFF, _BESIDE and _CLIPPED_SHARE. The other thresholds are
judgements, between missing a rule and widening a sound study's interval.
"""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.messages.cohort.encoding import Codes, Encoding, Number
from fedeffect.estimation.messages.nuisance.problem import BLANK, CODE_LIMIT
from fedeffect.estimation.messages.score.summary import FURTHEST_MEAN
from fedeffect.estimation.site.cohort.encoded import Block
from fedeffect.estimation.site.cohort.selection import Census
from fedeffect.estimation.site.score.scores import Response, Scores, least_chance
from fedeffect.exact.maths import Floats, expit
from fedeffect.study.conditions import Mask

Counts = NDArray[np.int64]

SAMPLE_ROWS = 32768

_BINS, _SHIFT = 256, 4  # a number's 4,096 codes make 256 bins, and one more holds the blanks
_EDGES = expit((np.arange(1, _BINS) - _BINS // 2) / 8)  # between the propensity's bins
_CLIFF, _PER_EXCEPTION = 16, 10
"""A closed end needs so many of the arm's patients just past it, and so many more for each exception
within it."""
_BESIDE = 100  # "just past" takes in no more rows than would usually hold so many of the arm
_CLIPPED_SHARE = 0.15
"""Of patients, whose weights must be far past the cap for the model alone to close an end."""
_COMMON_LEVEL, _SURELY_CLOSED = 0.02, 100
"""A level with under this share of the rows needs so many expected patients, and not _CLIFF, for an empty arm
to count as closed."""


@dataclass(frozen=True)
class OffSupport:
    """Tables of (arm, bin), which say whether that arm is closed to the patients in that bin."""

    encoding: Encoding
    by_covariate: dict[int, Mask]
    by_propensity: Mask

    @classmethod
    def find(cls, encoding: Encoding, census: Census, sample: Block, propensity: Floats) -> "OffSupport":
        """The evidence is counted in patients, since a patient's rows may all be in one arm."""
        counted = sample.first & sample.matched
        patients = slice(None) if counted.all() else counted
        codes, treated, propensity = sample.codes[:, patients], sample.treated[patients], propensity[patients]
        shares = np.array(census.rows) / sum(census.rows)
        least = least_chance(len(propensity)) * 2 * shares
        by_covariate = {}
        for index, counts in enumerate(_counts(encoding, codes, treated)):
            closed = _closed_levels(counts, shares)
            if isinstance(encoding.columns[index], Number):
                closed[:, :_BINS] = _closed_ends(counts[:, :_BINS], least)
            if closed.any():
                by_covariate[index] = closed
        counts = _by_group(_EDGES.searchsorted(propensity), _BINS, treated)
        clipped = np.count_nonzero([1 - propensity < least[0] / 3, propensity < least[1] / 3], axis=1)
        closed = _closed_ends(counts, least, clipped >= _CLIPPED_SHARE * len(propensity))
        return cls(encoding, by_covariate, closed)

    def __bool__(self) -> bool:
        return bool(self.by_covariate or self.by_propensity.any())

    def among(self, block: Block, propensity: Floats) -> Mask:
        """(arm, row): whether the row is of a kind that the arm lacks."""
        found = self.by_propensity[:, _EDGES.searchsorted(propensity)] & block.matched
        for index, closed in self.by_covariate.items():
            found |= closed[:, _bins(self.encoding, index, block.codes[index])]
        return found

    def causes(self, sample: Block, propensity: Floats) -> Counts:
        """For each arm, the covariate that most sets apart the patients to whom it is closed."""

        def apart(counts: Counts) -> float:
            rest, off_support = counts / np.maximum(counts.sum(1, keepdims=True), 1)
            return float(max(np.abs(off_support - rest).max(), np.abs(np.cumsum(off_support - rest)).max()))

        return np.array(
            [
                np.argmax([*map(apart, _counts(self.encoding, sample.codes, rows))]) if rows.any() else 0
                for rows in self.among(sample, propensity)
            ]
        )


def bounded(scores: Scores, off_support: Mask, *, risk: bool) -> Scores:
    """The scores, with a bound on each unseen outcome as bias, and a propensity of 0 for a closed arm."""

    def widened(response: Response) -> Response:
        means = response.means
        furthest = np.maximum(means, 1 - means) if risk else FURTHEST_MEAN + np.abs(means)
        return replace(
            response, bias=response.bias + furthest[0] * off_support[0] + furthest[1] * off_support[1]
        )

    return replace(
        scores,
        propensity=np.where(off_support[0] == off_support[1], scores.propensity, off_support[0]),
        outcome=widened(scores.outcome),
        others={
            name: response if name.startswith("control") else widened(response)
            for name, response in scores.others.items()
        },
    )


def _bins(encoding: Encoding, index: int, codes: Codes) -> Codes:
    if isinstance(encoding.columns[index], Number):
        return np.where(codes == BLANK, _BINS, (codes + CODE_LIMIT) >> _SHIFT)
    return codes


def _by_group(bins: NDArray[np.integer], size: int, group: Mask) -> Counts:
    return np.bincount(bins + size * group, minlength=2 * size).reshape(2, size)


def _counts(encoding: Encoding, codes: Codes, group: Mask) -> list[Counts]:
    """For each covariate, the rows in each bin that are outside the group, and inside it."""
    sizes, found = np.array([len(group), np.count_nonzero(group)]), []
    for index, (column, values) in enumerate(zip(encoding.columns, codes, strict=True)):
        size = _BINS + 1 if isinstance(column, Number) else column.size
        if size == 2:  # a study may have a thousand flags, and these are counted ten times more quickly
            ones = np.array([np.count_nonzero(values), np.count_nonzero(values & group)])
            every, inside = np.column_stack([sizes - ones, ones])
            found.append(np.array([every - inside, inside]))
        else:
            found.append(_by_group(_bins(encoding, index, values), size, group))
    return found


def _closed_levels(counts: Counts, shares: Floats) -> Mask:
    """(arm, level): whether the arm is empty there, though many patients were expected.

    Among many rare levels some lack an arm by chance, so a rare one needs more evidence.
    """
    rows = counts.sum(0)
    needed = np.where(rows >= _COMMON_LEVEL * rows.sum(), _CLIFF, _SURELY_CLOSED)
    closed: Mask = (counts == 0) & (shares[:, None] * rows >= needed)
    return closed


def _closed_ends(counts: Counts, least: Floats, clipped: Mask | None = None) -> Mask:
    """The stretch at either end in which an arm is rarer than `least`, so that no weight makes up for it.

    Any smooth propensity leaves a short such stretch. So it counts only if the arm is common just past it,
    or, along the propensity, if the arm's weights are `clipped` by far for many patients.
    """
    closed = np.zeros(counts.shape, bool)
    for arm in (0, 1):
        for step in (1, -1):
            rows, inside = np.cumsum(counts.sum(0)[::step]), np.cumsum(counts[arm, ::step])
            shortfall = rows - inside / least[arm]
            last = int(shortfall.argmax())
            if shortfall[last] <= 0 or rows[last] == rows[-1]:
                continue
            window = min(rows[last], _BESIDE * rows[-1] / max(inside[-1], 1))
            past = min(int(rows.searchsorted(rows[last] + window)), len(rows) - 1)
            beside = (inside[past] - inside[last]) * window / (rows[past] - rows[last])
            unlikely = clipped is not None and clipped[arm] and step == 2 * arm - 1
            if unlikely or beside >= _CLIFF + _PER_EXCEPTION * inside[last] * window / rows[last]:
                closed[arm, ::step][: last + 1] = True
    return closed
