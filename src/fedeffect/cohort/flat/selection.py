"""Which rows a study keeps, and each row's treatment and outcome."""

import dataclasses
from dataclasses import dataclass
from functools import cache

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fedeffect.cohort import blocks
from fedeffect.cohort.rows import Ending, Places
from fedeffect.cohort.table.cache import TableCache
from fedeffect.cohort.table.masks import Masks
from fedeffect.disclosure.decisions import are_enough, is_enough, is_out_of_reach, leeway
from fedeffect.disclosure.small_cells import is_small, rounded
from fedeffect.exact.maths import Floats, floats
from fedeffect.exact.random import Keys, hash64, mix
from fedeffect.exact.rows import unpack
from fedeffect.messages.cohort.criteria import MOST_CRITERIA
from fedeffect.messages.layout import MASKED
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.study.conditions import Mask, Truth
from fedeffect.study.grammar import and_terms, parse_condition
from fedeffect.study.model import LARGEST_OUTCOME, FollowUp, OnTreatment, Question
from fedeffect.study.omop.columns import DAY_0
from fedeffect.study.table import Labels, Table, Values, read_columns, to_precision, whole_patients

_LEADING_ROWS = 1 << 14  # a uniform sample, which shows how a column of times is rounded

_SHOWS_AN_EMPTY_ARM = 100
"""Patients. A smaller site may well have nobody in an arm by chance."""


@dataclass(frozen=True)
class Selection:
    """A range of table rows. Only `passed` means anything where a row is not kept."""

    passed: tuple[Mask, Mask, Mask]  # rows still in after each of the first three STEPS
    treated: Mask
    outcome: Floats  # NaN if missing. For survival, the share of the follow-up period that was lived through
    ending: NDArray[np.uint8] | None = None

    @property
    def kept(self) -> Mask:
        return self.passed[-1]


SMALL_ARM = "The site has only one arm, or too few patients with a recorded outcome in an arm."


class Census(Struct, frozen=True):
    """Exact counts, which stay at the site. Pairs run (control, treated)."""

    rows: tuple[int, int]
    patients: tuple[int, int]  # by each patient's first row, if it has an outcome
    unknown: tuple[int, int]  # rows whose outcome is missing, or censored before the horizon
    lost: tuple[int, ...]  # rows at each of STEPS
    lost_patients: tuple[int, ...]
    eligible_patients: int
    about: str = ""  # all in the question that decides these counts, which keys the decisions on them

    def attrition(self, limits: Limits) -> NDArray[np.int64]:
        """The rows lost at each step, with small counts masked.

        The first is rounded. Exact, it would give the table's size, from which another study's masked counts
        could be worked out.
        """
        lost = [int(rounded(self.lost[0], limits)), *self.lost[1:]]
        is_few = ~are_enough(self.lost_patients, limits, "lost", self.about) & np.greater(self.lost, 0)
        return np.where(is_few, MASKED, lost).astype(np.int64)

    def attrition_for_total(self, limits: Limits) -> Floats:
        """The rows lost at each step, or the patients where they are few, so that one's rows cannot show."""
        is_many = are_enough(self.lost_patients, limits, "lost", self.about)
        return floats(np.where(is_many, self.lost, self.lost_patients))

    def cells(self, limits: Limits) -> dict[str, list[int]]:
        shown = [count for count in self.lost_patients if not is_small(count, limits)]
        arms = [self.eligible_patients] if limits.seals else list(self.patients)
        return {"arms": arms, "attrition": shown}

    def check(self, limits: Limits) -> None:
        """Raises NotEstimable if the cohort is too small.

        It reads whether outcomes were recorded or could be, so that sites are not selected by their effect.
        """
        few = f"It needs {limits.min_cell}, and at random a few more."
        if not is_enough(self.eligible_patients, limits, "eligible", self.about):
            is_foregone = is_out_of_reach(self.eligible_patients, limits)
            raise NotEstimable(f"The site has no eligible patients, or too few. {few}", 0, is_foregone)
        if not self._has_both_arms(limits):
            raise NotEstimable(SMALL_ARM if limits.seals else f"{SMALL_ARM} {few}", sum(self.rows))

    def _has_both_arms(self, limits: Limits) -> bool:
        """Where the floor applies to the network's total, a site is left out only for all but lacking an
        arm."""
        if not limits.seals:
            return bool(are_enough(self.patients, limits, "arms", self.about).all())
        if not is_enough(self.eligible_patients, limits, "both arms", self.about, least=_SHOWS_AN_EMPTY_ARM):
            return True
        return bool((self.patients > leeway(2, limits, "arms", self.about)).all())


def condition_masks(text: str, table: Table) -> Masks:
    """Two masks: where the condition holds, and where it is known.

    Studies repeat one another's conditions, so a large table caches them. A conjunction is built from its
    terms' masks, which the attrition needs anyway.
    """
    terms = and_terms(text) if TableCache.behind(table) else ()
    parts = cache(lambda: [condition_masks(term, table) for term in terms])

    def compute(start: int, stop: int) -> Mask:
        if not 1 < len(terms) <= MOST_CRITERIA:
            return np.array(_evaluate(text, table, start, stop))
        holds, known = np.stack([part.read(start, stop) for part in parts()], 1)
        every, fails = np.bitwise_and.reduce(holds), np.bitwise_or.reduce(known & ~holds)
        return unpack(np.array([every, every | fails]), 0, stop - start)

    return Masks(table, ["condition", text], 2, compute)


def truth(text: str, table: Table, start: int, stop: int) -> Truth:
    if not TableCache.behind(table):
        return _evaluate(text, table, start, stop)
    skipped, stop = start % 64, min(stop, table.rows)
    words = condition_masks(text, table).read(start - skipped, stop)
    return Truth(*unpack(words, skipped, skipped + stop - start))


def _evaluate(text: str, table: Table, start: int, stop: int) -> Truth:
    condition = parse_condition(text)
    return condition.evaluate(read_columns(table, condition.columns(), start, stop))


def numbers(table: Table, column: str, start: int, stop: int) -> Floats:
    return _as_numbers(table.read(column, start, stop), column)


def _as_numbers(values: Values, column: str) -> Floats:
    if isinstance(values, Labels):
        raise NotEstimable(f"Column {column!r} holds text here, but the study needs numbers. Recode it.")
    return values


def as_outcome(values: Values, column: str) -> Floats:
    """A continuous outcome's values, of which the absurdly large are blank."""
    found = _as_numbers(values, column)
    is_absurd = (found >= LARGEST_OUTCOME) | (found <= -LARGEST_OUTCOME)
    return np.where(is_absurd, np.nan, found) if is_absurd.any() else found


def first_rows(keys: Keys) -> Mask:
    """Each patient's first row, among rows in table order."""
    first = np.ones(len(keys), bool)
    np.not_equal(keys[1:], keys[:-1], out=first[1:])
    return first


def in_cohort(question: Question, table: Table, start: int, stop: int) -> Mask:
    """The rows that meet the cohort's criteria, less those beyond `rows_per_patient`."""

    def eligible(start: int, stop: int) -> Mask:
        everyone = np.ones(min(stop, table.rows) - start, bool)
        return truth(question.cohort, table, start, stop).holds if question.cohort else everyone

    if not question.rows_per_patient or start >= min(stop, table.rows):
        return eligible(start, stop)
    first, last = whole_patients(table, start, stop)
    sampled = sampled_rows(eligible(first, last), table, (first, last), question.rows_per_patient)
    return sampled[start - first : stop - first]


def sampled_rows(eligible: Mask, table: Table, span: blocks.Span, most: int) -> Mask:
    """At most so many of each patient's eligible rows in that span of the table.

    Dated episodes are her earliest, since her outcomes decide how many later ones she has. Other rows are
    evenly spaced from a random start: her like rows lie together, so the leading ones are no fair sample.
    """
    rows, keys = np.flatnonzero(eligible), table.keys(*span)
    starts = np.flatnonzero(first_rows(keys[rows]))
    counts = np.diff(starts, append=len(rows))
    count, rank = counts.repeat(counts), np.arange(len(rows)) - starts.repeat(counts)
    sampled = np.zeros(len(eligible), bool)
    if DAY_0 in table.kinds:
        sampled[rows[np.lexsort((numbers(table, DAY_0, *span)[rows], keys[rows]))]] = rank < most
    else:
        offset = (mix(keys[rows], hash64("rows per patient")) % count.astype(np.uint64)).astype(np.int64)
        sampled[rows] = (rank * most + offset) % count < most
    return sampled


def select(question: Question, table: Table, start: int, stop: int) -> Selection:
    treated, assigned = truth(question.treatment, table, start, stop)
    eligible = in_cohort(question, table, start, stop)
    passed = (eligible, eligible & assigned, eligible & assigned)
    if question.outcome_type == "continuous":
        values = table.read(question.outcome, start, stop)
        return Selection(passed, treated, as_outcome(values, question.outcome))
    event = truth(question.outcome, table, start, stop)
    outcome = event.holds.astype(np.float64)
    if not event.known.all():
        outcome[~event.known] = np.nan
    selection = Selection(passed, treated, outcome)
    if question.follow_up:
        return _followed_up(selection, event, question.follow_up, table, (start, stop))
    return selection


def time_step(table: Table, column: str) -> float:
    """The step to which a column's times are rounded, such as a day. It is next to 0 if they are not.

    It is a low quantile of the gaps between distinct times, so that a few odd ones change nothing.
    """
    gaps = np.diff(np.unique(floats(numbers(table, column, 0, _LEADING_ROWS))))
    gaps = np.sort(gaps[gaps > 0])
    return float(gaps[len(gaps) // 4]) if len(gaps) else 0.0


def rounding_between(table: Table, first: str, second: str) -> float:
    """The most by which two columns of times can differ about one moment."""
    return 0.0 if first == second else 1.001 * max(time_step(table, first), time_step(table, second))


@dataclass(frozen=True)
class Exits:
    """What may end some rows' follow-up, whatever the outcome."""

    plan: FollowUp
    competing: Mask | None
    competing_time: Floats
    last_on_treatment: Floats | None

    @classmethod
    def of(cls, plan: FollowUp, table: Table, span: blocks.Span) -> "Exits":
        competing = truth(plan.competing, table, *span).holds if plan.competing else None
        last = _last_on_treatment(plan.on_treatment, table, span) if plan.on_treatment else None
        return cls(plan, competing, numbers(table, plan.competing_column, *span), last)

    def follow_up(
        self, event: Mask, time: Floats, rounding: float, rows: Places | slice = slice(None)
    ) -> tuple[Floats, NDArray[np.uint8]]:
        """Each row's share of the period that it lived through, or NaN if unrecorded, and its `Ending`.

        A competing event counts unless it came more than `rounding` after the outcome's follow-up had ended.
        """
        time = time[rows].astype(np.float64)
        origin, horizon = to_precision([self.plan.landmark or 0.0, self.plan.horizon]).tolist()
        ending = np.full(len(time), Ending.CENSORED, np.uint8)
        if self.competing is not None:
            dated = self.competing_time[rows]
            competes = self.competing[rows] & ~event[rows] & ~(dated > time + rounding)
            ending[competes] = Ending.COMPETING
            if self.plan.competing_time:
                time = np.where(competes & (dated < time), dated, time)
        ending[event[rows]] = Ending.EVENT
        if self.last_on_treatment is not None:
            last = self.last_on_treatment[rows]
            is_cut = last < time
            time[is_cut] = last[is_cut]
            ending[is_cut] = Ending.CENSORED
        ending[(time > horizon) | ((time == horizon) & (ending == Ending.CENSORED))] = Ending.HORIZON
        recorded = time >= 0  # were those with a blank event dropped too, only early endings would be
        ending[~recorded] = Ending.CENSORED
        return np.where(recorded, np.clip((time - origin) / (horizon - origin), 0.0, 1.0), np.nan), ending


def _last_on_treatment(window: OnTreatment, table: Table, span: blocks.Span) -> Floats:
    """Each row's last time at risk, which is NaN if its treatment never ended."""
    lags = ((window.stop, window.lag), (window.switch, 0.0))
    ends = [floats(numbers(table, column, *span)) + lag for column, lag in lags if column]
    return floats(to_precision(np.fmin.reduce(ends)))


def _followed_up(
    selection: Selection, event: Truth, plan: FollowUp, table: Table, span: blocks.Span
) -> Selection:
    """With a landmark, the arms are fixed there, and only those still followed up are compared."""
    time, rounding = (
        numbers(table, plan.time, *span),
        rounding_between(table, plan.time, plan.competing_column),
    )
    lived, ending = Exits.of(plan, table, span).follow_up(event.holds, time, rounding)
    selection = dataclasses.replace(selection, outcome=lived, ending=ending)
    if plan.treatment_time is None:
        return selection
    origin = float(to_precision(plan.landmark or 0.0))
    started = numbers(table, plan.treatment_time, *span)
    eligible, assigned, _ = selection.passed
    assigned = assigned & ~(selection.treated & np.isnan(started))
    passed = (eligible, assigned, assigned & ~(lived == 0))
    return dataclasses.replace(selection, passed=passed, treated=selection.treated & (started <= origin))
