"""Asks about a survival study's times and events. The shares are judgements."""

import math
from collections import Counter
from dataclasses import dataclass, replace

import numpy as np
from msgspec import UNSET, structs

from fedeffect.cohort.flat.selection import numbers, rounding_between, truth
from fedeffect.cohort.profile.sample import CHECKED_PATIENTS, in_order
from fedeffect.cohort.vetting import blanks
from fedeffect.cohort.vetting.inquiry import Batch, Inquiry, UnlikeOthers, asking
from fedeffect.dictionary.lines import add, assignment
from fedeffect.disclosure.decisions import lowered, margins
from fedeffect.exact.maths import Floats
from fedeffect.messages.protocol import NotEstimable
from fedeffect.study.conditions import Mask
from fedeffect.study.derived import sources
from fedeffect.study.model import FollowUp
from fedeffect.study.other_outcomes import Other, other_outcomes
from fedeffect.study.roles import condition_of, formulas
from fedeffect.study.table import is_blank

_SOME_WOULD_STOP = 100  # patients
_PILED = 0.1  # of the patients, who stop at time 0; and of so many, who must stay on treatment to the end
_FAR_FEWER = 10  # times as few competing events after the main outcome as its other patients imply
_UNTIMED_GAP, _INSTANT_GAP = 0.1, 0.5  # between two endings' shares of patients with no time, and with 0
_OWN_STARTS = 0.1  # of the controls, who must start before the landmark to seem an active comparator
_MISDATED = 0.02  # of the patients. So many losses that pass for deaths lower a risk by about 1% of itself


@dataclass(frozen=True)
class _Endings:
    """How each row of a batch ended."""

    batch: Batch
    time: Floats
    event: Mask
    competing: Mask  # which may have come after the event
    known: Mask  # whether the event happened


def check(inquiry: Inquiry, plan: FollowUp) -> None:
    question = inquiry.question
    for outcome in (question.outcome, *(question.secondary_outcomes or ())):
        own = structs.replace(plan, time=(plan.times or {}).get(outcome, plan.time), times=UNSET)
        alone = structs.replace(question, outcome=outcome, secondary_outcomes=UNSET, follow_up=own)
        _check_outcome(replace(inquiry, question=alone), own)
    for column in plan.on_treatment.columns if plan.on_treatment else ():
        _check_stops(inquiry, plan, column)
    for other in other_outcomes(question) if plan.competing else ():
        if other.time not in (None, plan.time):
            _check_later_deaths(inquiry, plan, other)
            if not plan.competing_time:
                _check_undated_deaths(inquiry, plan, other)
    if plan.competing_time:
        _check_dated_deaths(inquiry, plan, plan.competing_time)
    if plan.treatment_time and plan.landmark:
        _check_late_starters(inquiry, plan, plan.treatment_time, plan.landmark)


def _check_late_starters(inquiry: Inquiry, plan: FollowUp, column: str, landmark: float) -> None:
    """A landmark makes controls of late starters, which is wrong if the controls had a drug of their own."""
    numbers(inquiry.table, column, 0, 0)  # refuses text
    treatment = condition_of(inquiry.question, inquiry.question.treatment)
    counts = np.zeros(3, int)
    for batch in inquiry.batches({column, plan.time, *treatment.columns()}):
        treated, started = treatment.evaluate(batch.columns), np.asarray(batch.columns[column])
        stays = np.asarray(batch.columns[plan.time]) > landmark
        controls = (~treated).holds & stays
        late = treated.holds & stays & (started > landmark)
        counts += [*map(batch.patients, (controls, controls & (started > 0) & (started <= landmark), late))]
    untreated, with_a_start, late_starters = counts.tolist()
    about = "late starters", inquiry.question.treatment, column, plan.time, landmark
    if (
        not _is_checked(inquiry, column)
        and inquiry.is_enough(with_a_start, "controls", about, least=_OWN_STARTS * untreated)
        and inquiry.is_enough(late_starters, "late", about, least=_MISDATED * untreated)
    ):
        finding = "gives the control arm times of starting too, but the treated who start late would join it"
        remedy = f"To compare two treatments, add {column} <= {landmark:.15g} to the cohort."
        raise asking(_stored(inquiry, column), finding, remedy, "checked", True)


def _check_undated_deaths(inquiry: Inquiry, plan: FollowUp, other: Other) -> None:
    """Without `competing_time`, the main outcome's time dates the competing event.

    That is wrong for a patient whom another outcome follows for longer. It says nothing of one who had the
    main outcome first, which matters if the other outcome's follow-up often ends before death.
    """
    assert plan.competing and other.time
    question = inquiry.question
    events = [condition_of(question, text) for text in (question.outcome, other.text, plan.competing)]
    rounding = rounding_between(inquiry.table, plan.time, other.time)
    counts = np.zeros(5, int)
    for batch in inquiry.batches(
        {plan.time, other.time, *(name for each in events for name in each.columns())}
    ):
        main, own, died = (each.evaluate(batch.columns).holds for each in events)
        time, own_time = (np.asarray(batch.columns[column]) for column in (plan.time, other.time))
        ended = died & ~own & (own_time < plan.horizon)
        is_earlier = own_time + rounding < time
        outlived = died & ~main & (time < plan.horizon) & (own_time > time + rounding)
        groups = outlived, ended & main & ~is_earlier, ended & ~main, ended & ~main & is_earlier
        counts += [batch.patients(), *map(batch.patients, groups)]
    patients, outlasting, undated, dated, lost = counts.tolist()
    about = (
        "undated deaths",
        question.outcome,
        other.text,
        plan.competing,
        plan.time,
        other.time,
        plan.horizon,
    )
    misdated = outlasting + undated * lowered(lost, dated, inquiry.limits, *about) // max(dated, 1)
    if inquiry.is_enough(misdated, *about, least=_MISDATED * patients):
        raise NotEstimable(
            f"The times in {plan.time!r} and {other.time!r} end apart for patients who had the competing "
            f"event, {plan.competing!r}, so they do not say when it happened. Name the column of its time in "
            "`competing_time`, under [follow_up]."
        )


def _check_dated_deaths(inquiry: Inquiry, plan: FollowUp, column: str) -> None:
    assert plan.competing
    numbers(inquiry.table, column, 0, 0)  # refuses text
    competing = condition_of(inquiry.question, plan.competing)
    marked = untimed = 0
    for batch in inquiry.batches({column, *competing.columns()}):
        died = competing.evaluate(batch.columns).holds
        marked += batch.patients(died)
        untimed += batch.patients(died & ~(np.asarray(batch.columns[column]) >= 0))
    about = "untimed deaths", plan.competing, column
    if not _is_checked(inquiry, column) and inquiry.is_enough(untimed, *about, least=_MISDATED * marked):
        finding = f"gives no time in {column!r}, or a negative one, for patients who had the competing event"
        raise asking(_stored(inquiry, column), finding, "It must date each of them.", "checked", True)


def _check_later_deaths(inquiry: Inquiry, plan: FollowUp, other: Other) -> None:
    """If `competing` marks only the main outcome's ending, a death after it passes for a loss."""
    assert plan.competing and other.time
    question = inquiry.question
    events = [condition_of(question, text) for text in (question.outcome, other.text, plan.competing)]
    column = events[-1].columns()[0]
    if _is_checked(inquiry, column):
        return
    counts = np.zeros((2, 2), int)
    for batch in inquiry.batches(
        {plan.time, other.time, *(name for each in events for name in each.columns())}
    ):
        main, own, died = (each.evaluate(batch.columns).holds for each in events)
        time = np.asarray(batch.columns[other.time])
        ended = ~own & (time < plan.horizon)
        groups = ended & ~main, ended & main & (time > np.asarray(batch.columns[plan.time]))
        counts += [[batch.patients(each), batch.patients(each & died)] for each in groups]
    (before, died_before), (after, died_after) = counts.tolist()
    about = "later deaths", question.outcome, other.text, plan.competing, plan.time, other.time, plan.horizon
    expected = after * lowered(died_before, before, inquiry.limits, *about) // max(before, 1)
    if inquiry.is_enough(int(expected) - _FAR_FEWER * died_after, *about):
        finding = f"hardly ever marks a patient who had the main outcome first, though {other.text!r} goes on"
        remedy = "It must mark the competing event whenever that ended any outcome's follow-up."
        raise asking(_stored(inquiry, column), finding, remedy, "checked", True)


def _check_stops(inquiry: Inquiry, plan: FollowUp, column: str) -> None:
    """A code such as -1 or 0 for "never" would end the follow-up of just those who stay on treatment."""
    numbers(inquiry.table, column, 0, 0)  # refuses text
    patients = sum(batch.patients() for batch in inquiry.batches(()))
    for source in sorted(sources([column], formulas(inquiry.question))):
        is_unrecorded = inquiry.table.kinds[source] == "blank" and not inquiry.is_checked_here(source)
        if is_unrecorded and inquiry.is_enough(patients, "could stop", column, least=_SOME_WOULD_STOP):
            raise UnlikeOthers(
                source, "is blank throughout here, as if nobody's treatment ever ended", inquiry.site
            )
    if _is_checked(inquiry, column):
        return
    early = at_once = stayed = 0
    for batch in inquiry.batches({column, plan.time}):
        stop, time = (np.asarray(batch.columns[name]) for name in (column, plan.time))
        early += batch.patients(stop < 0)
        at_once += batch.patients(stop == 0)
        stayed += batch.patients(~(stop < time) & (stop != 0))
    remedy = "It must be blank where treatment never ended."
    if inquiry.is_enough(early, "stopped early", column):
        finding = f"has treatment end before it began, by negative times in {column!r}"
        raise asking(_stored(inquiry, column), finding, remedy, "checked", True)
    is_piled = inquiry.is_enough(at_once, "stopped at once", column, least=_PILED * patients)
    if is_piled and not inquiry.is_enough(stayed, "stayed on", column, plan.time, least=_PILED * at_once):
        finding = f"has treatment end at time 0 in {column!r} for many, and go on to the end for next to none"
        raise asking(_stored(inquiry, column), finding, remedy, "checked", True)


def _check_outcome(inquiry: Inquiry, plan: FollowUp) -> None:
    question = inquiry.question
    numbers(inquiry.table, plan.time, 0, 0)  # refuses text
    event = condition_of(question, question.outcome)
    competing = condition_of(question, plan.competing) if plan.competing else None
    found = []
    for batch in inquiry.batches({plan.time, *event.columns(), *(competing.columns() if competing else ())}):
        holds, known = event.evaluate(batch.columns)
        other = competing.evaluate(batch.columns).holds if competing else np.zeros_like(holds)
        found.append(_Endings(batch, np.asarray(batch.columns[plan.time]), holds, other, known))
    if not found:
        return
    _check_blank_events(inquiry, plan, found)
    if inquiry.dictionary.row is None:
        _check_intervals(inquiry, plan, found)
    if not _is_checked(inquiry, plan.time):
        _check_times(inquiry, plan, found)
    if not _is_checked(inquiry, event.columns()[0]):
        _check_direction(inquiry, plan, event.columns()[0])


def _stored(inquiry: Inquiry, column: str) -> str:
    """The column whose entry answers for this one, which may be derived."""
    return min(sources([column], formulas(inquiry.question)), default=column)


def _is_checked(inquiry: Inquiry, column: str) -> bool:
    return inquiry.entry(_stored(inquiry, column)).checked


def _check_blank_events(inquiry: Inquiry, plan: FollowUp, found: list[_Endings]) -> None:
    """A blank event is taken for none, which is wrong by the share of blanks that hide one."""
    outcome = inquiry.question.outcome
    columns = condition_of(inquiry.question, outcome).columns()
    ended, unknown = 0, Counter[str]()
    for each in found:
        early = (each.time > (plan.landmark or 0)) & (each.time <= plan.horizon)
        ended += each.batch.patients(early)
        for column in columns:
            unknown[column] += each.batch.patients(
                early & ~each.known & ~each.competing & is_blank(each.batch.columns[column])
            )
    for column in (name for name in columns if inquiry.entry(name).blank != "none"):
        about = "blank events", column, outcome, plan
        if inquiry.is_enough(unknown[column], *about, least=blanks.LOST_SHARE * ended):
            finding = f"Where {column!r} is blank, follow-up ended early, with or without the event."
            raise blanks.doubt(inquiry, column, finding, f"add {column} IS NOT NULL to the cohort")


def _check_intervals(inquiry: Inquiry, plan: FollowUp, found: list[_Endings]) -> None:
    """An event ends one follow-up. Only with episodes can a patient have another, or a whole longer one."""
    ended, went_on = 0, 0
    for each in (each for each in found if each.batch.has_repeats):
        cohort = each.batch.cohort
        event, time = each.event[cohort], each.time[cohort]
        _, patient, rows = np.unique(each.batch.keys[cohort], return_inverse=True, return_counts=True)
        events = np.bincount(patient, event, len(rows))
        event_time = np.bincount(patient, np.where(event, time, 0.0), len(rows))
        is_longer = (time >= plan.horizon) & (time > event_time[patient])
        has_more = (events > 1) | ((events == 1) & (np.bincount(patient, is_longer, len(rows)) > 0))
        ended += int(np.count_nonzero((rows > 1) & (events == 1) & ~has_more))
        went_on += int(np.count_nonzero(has_more))
    outcome = inquiry.question.outcome
    if inquiry.is_enough(ended - went_on, "once", outcome) and not inquiry.is_enough(
        went_on, "twice", outcome
    ):
        raise NotEstimable(
            f"Patients have several rows of {plan.time!r} here, but hardly ever two events, as if each row "
            "were an interval of one follow-up. A study needs a row for each whole follow-up. If each row is "
            f"an episode with a follow-up of its own, {add(assignment('row', 'episode'))}."
        )


def _check_times(inquiry: Inquiry, plan: FollowUp, found: list[_Endings]) -> None:
    """Asks about times that are mostly negative, or are missing far more often for one kind of ending."""
    about = inquiry.question.outcome, plan, inquiry.question.cohort
    column = _stored(inquiry, plan.time)
    keys = np.concatenate([each.batch.keys for each in found])
    cohort = np.concatenate([each.batch.cohort for each in found])
    time = np.concatenate([each.time for each in found])
    event = np.concatenate([each.event for each in found])
    competing = np.concatenate([each.competing for each in found])
    known = np.concatenate([each.known for each in found])
    eventless = ~event & ~competing & known
    count = Batch(keys, {}, cohort).patients
    if inquiry.is_enough(count(time < 0), "negative", about, least=count(time > 0)):
        finding = f"gives mostly negative times in {plan.time!r}"
        raise asking(column, finding, "Subtract its dates the other way round.", "checked", True)
    for had, ending in (("the event", event), ("the competing event", competing & ~event)):
        # Such a row is censored at time zero, which hides its ending unless other rows are as often negative.
        others, endings = count(~ending), count(ending)
        negative = lowered(count((time < 0) & ~ending), others, inquiry.limits, had, "negative", about)
        expected = negative * endings / max(others, 1)
        by_chance = 4 * math.sqrt(expected * (1 + endings / max(others, 1)))
        least = expected + by_chance + math.sqrt(endings) / 2  # half of the standard error of their count
        if inquiry.is_enough(count((time < 0) & ending), had, "negative", about, least=least):
            finding = f"gives negative times in {plan.time!r} for patients who had {had}"
            remedy = f"Correct them, or if it came before time zero, add {plan.time} >= 0 to the cohort."
            raise asking(column, finding, remedy, "checked", True)
    for had, ending, lacking, gap in (
        ("the event", event, ~(time >= 0), _UNTIMED_GAP),
        # A blank event may hide one that came first, so those rows are judged only among all who died.
        ("the competing event", competing, ~(time >= 0), _UNTIMED_GAP),
        ("the competing event first", competing & ~event & known, ~(time >= 0), _UNTIMED_GAP),
        ("no event", eventless, ~(time >= 0), _UNTIMED_GAP),
        ("no event", eventless, ~(time > 0), _INSTANT_GAP),
    ):
        others = count(~ending)
        usual = lowered(count(lacking & ~ending), others, inquiry.limits, had, gap, about) / max(others, 1)
        least = (usual + gap) * count(ending)
        if inquiry.is_enough(count(lacking & ending), "untimed", had, gap, about, least=least):
            finding = f"gives no time in {plan.time!r} for patients who had {had}"
            raise asking(column, finding, "It must hold the time at which follow-up ended.", "checked", True)


def _check_direction(inquiry: Inquiry, plan: FollowUp, column: str) -> None:
    """Those who are followed to the common end of follow-up are the ones who had no event."""
    question, limits = inquiry.question, inquiry.limits
    about = question.outcome, plan, question.derived or {}
    time = numbers(inquiry.table, plan.time, 0, CHECKED_PATIENTS)
    event, known = truth(question.outcome, inquiry.table, 0, len(time))
    latest = in_order(time)[-limits.min_cell - margins(1, limits, "end", about)[0] :]
    last = known & np.isin(time, latest[:1])
    ended = inquiry.leading_patients(last)
    if not inquiry.is_enough(inquiry.leading_patients(known & ~event), "eventless", about):
        return
    if not inquiry.is_enough(ended, "last", about, least=max(3 * limits.min_cell, len(time) / 200)):
        return
    if lowered(inquiry.leading_patients(last & event), ended, limits, "at the end", about) > 0.98 * ended:
        finding = "gives the outcome to all who reach the end of follow-up, so it seems to mark censoring"
        remedy = "Reverse the condition, or recode it in the site's mapping."
        raise asking(_stored(inquiry, column), finding, remedy, "checked", True)
