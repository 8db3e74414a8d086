"""Keeps a few patients' continuous outcomes from showing, in a sum or in the size of its noise.

No unbiased sum can hide the one patient whose value dwarfs everyone else's: noise on its scale would still
name the hospital. So it is brought in to the next patient's. That is done only where the site's own tail
makes it surprising, so that skewed outcomes keep their means. The noise then follows the site's residuals.

But a few patients would decide those residuals if nearly everyone has one value, or if the study is shaped
for them. There the fence is *fixed*: its reach is set without those patients, and the noise follows it.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cache, partial

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort import blocks
from fedeffect.cohort.flat.combined_columns import cohort_range, combines_columns, common_range
from fedeffect.cohort.flat.selection import first_rows, select
from fedeffect.cohort.flat.shaped_outcomes import Measure, Reach, is_shaped, outcome_ranges
from fedeffect.cohort.profile.sample import CHECKED_PATIENTS, PatientSample, in_order
from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.decisions import always_enough, counted_by, margins, patients_among
from fedeffect.disclosure.noise import Noise
from fedeffect.exact.maths import Floats, exp, log, total
from fedeffect.exact.random import drawn_below, hash64
from fedeffect.messages.cohort.encoding import Outcome
from fedeffect.messages.protocol import Limits
from fedeffect.study.computing import Typed
from fedeffect.study.derived import make_room_to_recurse
from fedeffect.study.model import LARGEST_OUTCOME, Question
from fedeffect.study.ranges import Range
from fedeffect.study.roles import formulas
from fedeffect.study.table import Table, spans

# The constants are judgements, between hiding a patient and biasing a mean. journal/noise.md measures both.
_TAIL = 22  # the largest values, from which the tail's index is estimated
_SURPRISE = 4.0  # a Pareto tail passes the fence at one site in e^4, and a log-normal one at fewer
_LEAST_GAP, _GAP_AMONG_FEW = 3.0, 11.0
"""The ratio of the largest distance to the next that counts as extreme: at least, and where there are too few
patients to estimate the tail."""
_PAST_SECOND = 1.4  # room for the furthest patient of a cohort, beyond the next
_BLUR = 0.25  # of the bulk's reach, added to or taken from each label; about half a standard deviation


@dataclass(frozen=True)
class Fence:
    """Values within `reach` of the median are left as they are."""

    median: float = 0.0
    reach: float = np.inf
    bulk: float | None = None
    """If the fence is fixed, the distance from the median that enough patients have."""
    blur_key: int | None = None

    @classmethod
    def of(cls, median: float, distances: Floats) -> "Fence":
        """From each patient's distance to the median."""
        largest = _largest(distances)
        is_lone = len(largest) > 1 and largest[0] > _gap(largest[1:]) * largest[1]
        return cls(median, float(largest[1])) if is_lone else cls()

    def top_coded(self, values: Floats) -> Floats:
        return np.clip(values, self.median - self.reach, self.median + self.reach)

    def for_noise(self, scaling: Outcome) -> tuple[float, float]:
        """In standardised units: the reach, and the least mean squared residual that the site may claim.

        A site where too few patients differ knows little of the outcome's variance. It takes the network's,
        if other sites could measure that.
        """
        is_measured = scaling.scale != max(abs(scaling.centre), 1.0)
        return self.reach / scaling.scale, float(self.bulk == 0 and is_measured)

    def labels(self, outcome: Floats, start: int, scaling: Outcome) -> Floats:
        """What the models are fitted to, for the cohort's rows from `start` on, in standardised units.

        The shared models' noise follows their residuals too. So behind a fixed fence the labels keep to the
        bulk, and are blurred until no model can foresee them. The scores read the outcome itself.
        """
        if self.bulk is None:
            return outcome
        median, bulk = (self.median - scaling.centre) / scaling.scale, self.bulk / scaling.scale
        labels = np.clip(outcome, median - bulk, median + bulk)
        if self.blur_key is None:
            return labels
        is_raised = drawn_below(np.arange(start, start + len(outcome)), self.blur_key, 2**63)
        return labels + _BLUR * bulk * np.where(is_raised, 1.0, -1.0)


def cohort_fence(question: Question, sample: PatientSample, limits: Limits, workspace: Workspace) -> Fence:
    """The sample gives the median, but the reach needs every row: a rare arm may be barely in the sample."""
    if question.outcome_type != "continuous" or limits.min_cell == 1:
        return Fence()
    table, ordered, about = sample.table, in_order(sample.outcome), counted_by(question)
    past_middle, past_cell = margins(2, limits, "fence", about).tolist()
    middle = min(len(ordered) // 2 + past_middle // 2, len(ordered) - 1)
    median = float(ordered[middle]) if len(ordered) else 0.0

    def outcomes(start: int, stop: int) -> Floats:
        selection = select(question, table, start, stop)
        return np.where(selection.kept, selection.outcome, np.nan)

    distances, _ = _furthest(outcomes, median, table, always_enough(limits), workspace)
    bulk = distances[limits.min_cell + past_cell - 1 :]
    make_room_to_recurse(question.outcome, formulas(question))
    enough = limits.min_cell + int(margins(1, limits, "range", about)[0])
    usual = _gap(bulk) * bulk[0] if len(bulk) else 0.0
    measure = partial(_range, table, enough, workspace, _kept_rows(question, table), bool(len(bulk)))

    def distance(ends: Range) -> float:
        return max(0.0, ends.high - median, median - ends.low)

    def passes_tail(find: Callable[[Question, Table, Measure], Range]) -> bool:
        return distance(find(question, table, measure)) > usual

    could_be_aimed = combines_columns(question) and passes_tail(common_range) and passes_tail(cohort_range)
    if len(bulk) and not could_be_aimed and not is_shaped(question, table, measure):
        return Fence.of(median, distances)
    *ranges, is_partial = outcome_ranges(question, table, measure)
    bound, likely = map(distance, ranges)
    # The bulk's tail says nothing of a rare, far kind of outcome. The outcome's columns do.
    if question.cohort and (is_partial or (len(bulk) and likely > usual)):
        combined = _PAST_SECOND * distance(cohort_range(question, table, measure))
        if is_partial and np.isfinite(combined):  # the cohort leaves out the rows that have no bound
            bound, likely = max(bound, combined), combined
        likely = min(likely, combined)
    reach = min(bound, max(usual, likely) if len(bulk) else LARGEST_OUTCOME)
    key = None if Noise(limits).is_off else hash64("blur", limits.secret, about)
    return Fence(median, _rounded_up(reach), _rounded_up(bulk[0]) if len(bulk) else 0.0, key)


def _kept_rows(question: Question, table: Table) -> Callable[[int, int], NDArray[np.bool_]]:
    """Which rows are in the cohort. It is remembered, since each column of a long formula asks again."""

    @cache
    def packed(start: int, stop: int) -> NDArray[np.uint8]:
        return np.packbits(select(question, table, start, stop).kept)

    return lambda start, stop: np.unpackbits(packed(start, stop), count=min(stop, table.rows) - start) > 0


def _range(
    table: Table,
    enough: int,
    workspace: Workspace,
    kept_rows: Callable[[int, int], NDArray[np.bool_]],
    has_bulk: bool,
    part: Typed,
    in_cohort: bool,
    reach: Reach,
) -> Range:
    """A formula's range, without a lone extreme patient. If the outcome `has_bulk`, the only patient who
    differs is one.

    A flag's second ends are the whole table's, unless `enough` patients of the cohort differ in it.
    """

    def values(start: int, stop: int) -> Floats:
        with np.errstate(all="ignore"):
            found = np.broadcast_to(part.values(table, start, stop), min(stop, table.rows) - start)
        kept = kept_rows(start, stop) if in_cohort else True
        return np.where(kept & (np.abs(found) < LARGEST_OUTCOME), found, np.nan)

    leading = values(0, CHECKED_PATIENTS)
    ordered = in_order(leading)
    if reach == "as a flag" and len(np.unique(ordered)) > 2:
        return Range(np.nan, np.nan)
    median = float(ordered[len(ordered) // 2]) if len(ordered) else 0.0
    distances, ends = _furthest(values, median, table, enough, workspace)
    differing = min(len(distances), patients_among(~np.isnan(leading), table.keys(0, len(leading))))
    if reach == "second ends":
        of_table = partial(_range, table, enough, workspace, kept_rows, has_bulk, part, False)
        if in_cohort and differing < enough and np.isfinite(of_table("as a flag")).all():
            return of_table(reach)
        return _second_ends(values, table, workspace)
    fence = Fence(median, 0.0) if has_bulk and len(distances) == 1 else Fence.of(median, distances)
    low, high = fence.top_coded(ends)
    if reach in ("ends", "as a flag"):
        return Range(low, high)
    if reach == "bulk":
        far = distances[enough - 1] if len(distances) >= enough else 0.0
    else:
        is_spread = (differing if in_cohort else len(distances)) >= enough
        far = max(high - median, median - low) if is_spread else np.nan
    return Range(median - far, median + far)


def _furthest(
    read: Callable[[int, int], Floats], median: float, table: Table, more: int, workspace: Workspace
) -> tuple[Floats, Floats]:
    """The patients' largest distances from the median, and the lowest and highest values."""

    def look(start: int, stop: int) -> tuple[Floats, Floats]:
        values = read(start, stop)
        distances = np.abs(values - median)
        if not (first := first_rows(table.keys(start, stop))).all():
            distances = np.fmax.reduceat(distances, np.flatnonzero(first))
        return _largest(distances, more), _ends(values)

    distances, ends = zip(*blocks.each_block(look, spans(table), workspace), strict=True)
    return _largest(np.concatenate(distances), more), _ends(np.concatenate(ends))


def _second_ends(read: Callable[[int, int], Floats], table: Table, workspace: Workspace) -> Range:
    """The second lowest and the second highest of the patients' values."""

    def look(start: int, stop: int) -> Floats:
        values, firsts = read(start, stop), np.flatnonzero(first_rows(table.keys(start, stop)))
        return np.sort([np.fmin.reduceat(side, firsts) for side in (values, -values)])[:, :2]

    lowest = np.sort(np.hstack([*blocks.each_block(look, spans(table), workspace), np.full((2, 2), np.nan)]))
    return Range(lowest[0, 1], -lowest[1, 1])


def _ends(values: Floats) -> Floats:
    return np.array([each.reduce(values, initial=np.nan) for each in (np.fmin, np.fmax)])


def _gap(largest: Floats) -> float:
    """How many times the first of these distances would be surprising, by Hill's estimate of the tail."""
    if len(tail := largest[: _TAIL - 1]) < _TAIL // 2:
        return _GAP_AMONG_FEW
    index = float(total(log(tail[:-1] / tail[-1]))) / (len(tail) - 1)
    return max(float(exp(min(_SURPRISE * index, 100.0))), _LEAST_GAP)


def _rounded_up(distance: float) -> float:
    """To a power of the root of two, since the noise's size shows it and it may be one patient's value."""
    fraction, power = np.frexp(distance * distance)
    return float(np.sqrt(np.ldexp(np.ceil(2 * fraction) / 2, power)))


def _largest(distances: Floats, more: int = 0) -> Floats:
    """Largest first, and only as many as can decide the reach."""
    off, most = distances[distances > 0], _TAIL + more
    return np.sort(np.partition(off, -most)[-most:] if len(off) > most else off)[::-1]
