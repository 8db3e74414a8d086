"""From the Census round's totals to the plan of the Score round."""

import math
from collections.abc import Sequence

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from fedeffect.designs.plan import plan_of
from fedeffect.exact.maths import Floats, bisect, exp, floats, total
from fedeffect.messages.cohort.criteria import criteria
from fedeffect.messages.cohort.encoding import Encoding
from fedeffect.messages.learner.bias_rule import EVIDENCE
from fedeffect.messages.learner.models import SharedModels
from fedeffect.messages.learner.subgroup_models import model_sets
from fedeffect.messages.request import Header
from fedeffect.messages.score import census
from fedeffect.messages.score.odds import COHORT, WITHIN_SITES, may_be_uneven
from fedeffect.messages.score.plan import (
    FINE_EDGES,
    LEAST_UNEXPLAINED,
    MOST_LOSS,
    USUAL_CUTS,
    Cuts,
    Measure,
    OutcomePlan,
    PopulationPlan,
    Repeats,
    Scales,
    ScorePlan,
)
from fedeffect.messages.score.table_terms import number_terms
from fedeffect.messages.sums import Layout, Total
from fedeffect.planning.course_plan import competing_rate, course_plan, exposure_of, other_endings
from fedeffect.planning.frequent_patients import row_counts, with_room_for_rows
from fedeffect.planning.interval_plan import cuts_for
from fedeffect.planning.patient_scale import patient_scales
from fedeffect.planning.wider_bounds import with_wider_bounds
from fedeffect.study.model import Estimand, OutcomeType, Question
from fedeffect.study.other_outcomes import for_every_outcome, other_outcomes, untimed
from fedeffect.study.roles import unadjusted_subgroups

_SURE = 3.0
"""A count that could as well be zero is taken as zero, unless it passes so many deviations of its noise."""
_MOST_GROWTH = 9.0
"""Sites that missed the Census may yet be scored, so the plan allows for up to so many times the rows that
were counted. An estimate without them then has noise of up to 0.6 of its sampling error."""
_RICHER, _MOST_ROOM = 5.0, 2.0
"""Such sites may have so many times the others' share of a subgroup, or of an outcome's events. The most room
for that widens those intervals by 2%: journal/answers-stand.md."""
_LEAST_ROWS = 11.0
_RESTATED: tuple[Estimand, ...] = ("att", "overlap")


def score_plan(
    header: Header,
    layout: Layout,
    totals: Sequence[Total],
    growth: float,
    models: SharedModels,
    stated_rows: float,
    indicators: Sequence[int] = (),
) -> tuple[Header, ScorePlan]:
    """The header with its final bounds, and the plan.

    `growth` is the rows that all the study's sites are thought to have, over those of the sites counted.
    Those had `stated_rows` in Profile, which counts all of a patient's.
    """
    question = header.question
    counted = Counted(layout, [each for each in totals if each.sums])
    patients = np.maximum(counted.patients, _LEAST_ROWS)
    counted_each = 1 + float(counted.surely("further rows")[0] / total(patients))
    rows_each, unevenness, most_rows = tidy(
        row_counts(counted.surely("doublings"), float(total(patients)), counted_each)
    )
    rows = patients * counted_each
    everyone = float(total(rows))
    repeats = Repeats(unevenness, most_rows) if rows_each > 1 else UNSET
    if _has_uncounted_rows(counted, stated_rows):
        repeats = Repeats(unevenness, most_rows, has_more=True)
    noise = float(counted.variances("beyond").max(initial=0.0))
    encoding, spreads = with_wider_bounds(header, counted.sums("beyond"), noise, everyone)
    growth = min(max(growth, 1.0), _MOST_GROWTH)
    (room,) = tidy([min(1 + (_RICHER - 1) * (1 - 1 / growth), _MOST_ROOM)])

    def population(
        arms: Floats, subgroup: int | None = None, estimand: Estimand = question.resolved_estimand
    ) -> PopulationPlan:
        control, treated = tidy(np.maximum(arms, _LEAST_ROWS) * growth * rows_each / counted_each)
        return PopulationPlan((control, treated), estimand, subgroup)

    populations = [population(rows)]
    if question.design.has_other_estimands:
        populations += [
            population(rows, estimand=each) for each in _RESTATED if each != question.resolved_estimand
        ]
    populations += [population(arms, at) for at, arms in enumerate(counted.sums("subgroups"))]
    numbers = {at: number for number, its in enumerate(model_sets(question, indicators)) for at in its}
    for at in unadjusted_subgroups(question):
        place = at - len(question.subgroups)
        if at in numbers:
            populations[place] = replace(populations[place], has_indicator=True, family=numbers[at] or UNSET)
        else:
            populations[place] = replace(populations[place], is_barred=True)

    kinds = [question.outcome_type, *(outcome.kind for outcome in other_outcomes(question))]
    reaches = [encoding.outcome.reach, *(scaling.reach for scaling in encoding.others)]
    reaches += [1.0] * (len(kinds) - len(reaches))
    spreads += [1.0] * (len(kinds) - len(spreads))
    sums = counted.sums("outcomes")
    sums[:, census.ABSENT] = counted.surely("outcomes")[:, census.ABSENT]
    outcomes = [_outcome(*each, everyone) for each in zip(kinds, spreads, reaches, sums, strict=True)]

    in_cluster = everyone / max(float(counted.sums("clusters")[0]), 2.0) if question.cluster else 0.0
    (in_cluster,) = tidy([in_cluster * rows_each / counted_each])
    plan = ScorePlan(
        tuple(populations),
        tuple(outcomes),
        rows_each=rows_each,
        repeats=repeats,
        room=room if room > 1 and not header.groups else UNSET,
        rows_in_cluster=in_cluster,
        has_competing=bool(question.follow_up and question.follow_up.competing),
        unexplained=_unexplained(question, models, counted, spreads[0]),
        trim=question.trim or None,
        untimed=len(untimed(question)),
        has_excluded=for_every_outcome(question) != question or UNSET,
        evidence=len(EVIDENCE),
        criteria=len(criteria(question)),
        shares=_shares(encoding, counted.sums("terms")),
    )
    if (
        plan.has_frequent_patients
    ):  # the pilot round finds what room they need, beyond that of a usual patient
        plan = replace(plan, rows_each=tidy([counted_each])[0])
    if may_be_uneven(question, models):
        plan = _with_odds(plan, counted)
    if question.follow_up:
        plan = _with_course(plan, counted)
    if question.rows_per_patient:
        plan = with_room_for_rows(plan, question.rows_per_patient)
    return replace(header, encoding=encoding), plan_of(question).adapted(question, plan, counted)


class Counted:
    """The batches' totals together. With none, every sum is zero."""

    def __init__(self, layout: Layout, totals: Sequence[Total]) -> None:
        self._shapes = {part.name: part.shape for part in layout.parts}
        self._totals = totals
        self.sites_in_batch = sum(len(each.sites) for each in totals) / max(len(totals), 1)
        self.patients = total([np.zeros(2), *(each.patients for each in totals)], 0)

    def sums(self, name: str) -> Floats:
        return total([np.zeros(self._shapes[name]), *(each.sums[name] for each in self._totals)], 0)

    def variances(self, name: str) -> Floats:
        return total([np.zeros(self._shapes[name]), *(each.variances[name] for each in self._totals)], 0)

    def row(self, name: str, place: int) -> Floats:
        """One row of a part's sums, and its variances."""
        rows = (floats([each.sums[name][place], each.variances[name][place]]) for each in self._totals)
        return total([np.zeros((2, *self._shapes[name][1:])), *rows], 0)

    def surely(self, name: str) -> Floats:
        sums = self.sums(name)
        return np.where(sums > _SURE * np.sqrt(self.variances(name)), sums, 0.0)


def _with_odds(plan: ScorePlan, counted: Counted) -> ScorePlan:
    counts = [tuple(map(round, row)) for row in counted.surely("odds").tolist()]
    populations = (
        replace(each, odds=counts[COHORT if each.subgroup is None else COHORT + 1 + each.subgroup])
        for each in plan.populations
    )
    return replace(plan, populations=tuple(populations), odds_within_sites=counts[WITHIN_SITES])


def _has_uncounted_rows(counted: Counted, stated_rows: float) -> bool:
    """Whether many are beyond their patient's `MOST_ROWS`."""
    uncounted = float(stated_rows - total(counted.patients) - counted.sums("further rows")[0])
    noise = float(counted.variances("further rows")[0]) * (1 + counted.sites_in_batch)
    return census.are_many_rows(uncounted, stated_rows, noise)


def _outcome(kind: OutcomeType, spread: float, reach: float, sums: Floats, rows: float) -> OutcomePlan:
    recorded = max(rows - float(sums[census.ABSENT]), _LEAST_ROWS)
    share = min(recorded / rows, 1.0)
    if kind == "continuous":
        spread, reach, share = tidy([spread, reach, share])
        return OutcomePlan(kind, 0.0, spread, reach, share)
    events = min(max(float(sums[census.EVENTS]), 1.0), recorded - 1)
    risk = events / recorded
    rate = events / max(float(sums[census.LIVED]), _LEAST_ROWS) if kind == "survival" else 0.0
    risk, spread, share, rate = tidy([risk, math.sqrt(risk * (1 - risk)), share, rate])
    return OutcomePlan(kind, risk, spread, 1.0, share, rate)


def _unexplained(question: Question, models: SharedModels, counted: Counted, spread: float) -> float:
    if not census.is_well_predicted(question, models):
        return 1.0
    # The models' own dispersion discounts rare, far values, which need all of the room.
    patients, squares = np.maximum(counted.sums("residuals"), 1.0).tolist()
    squares += math.sqrt(counted.variances("residuals")[1])
    share = max(math.sqrt(squares / patients + spread * spread - 1) / spread, LEAST_UNEXPLAINED)
    return tidy([share])[0] if share < census.WELL_EXPLAINED else 1.0


def _with_course(plan: ScorePlan, counted: Counted) -> ScorePlan:
    noise = float(counted.variances("course").max())
    onsets = total(counted.row("outcomes' events", 0)[0], 0)
    course = course_plan(counted.sums("course"), counted.sums("censoring"), noise, onsets)
    further = _further_losses(plan.outcomes)
    has_short_sites = bool(counted.surely("short")[0])
    exposure = exposure_of(counted.sums("censoring")[1])

    def scale_of(outcome: int) -> Scales:
        (events, variances), (expected, _) = (
            counted.row(part, outcome) for part in ("outcomes' events", "expected")
        )
        return tuple(map(tidy, patient_scales(events, expected, exposure, float(variances.max()))))

    outcomes = [replace(each, further_loss=loss) for each, loss in zip(plan.outcomes, further, strict=True)]
    for at, outcome in enumerate(outcomes):
        if at and outcome.kind == "survival":
            outcomes[at] = replace(outcome, patient_scale=scale_of(at))
    plan = replace(
        plan,
        outcomes=tuple(outcomes),
        has_short_sites=has_short_sites,
        time_scale=tidy(course.time_scale),
        patient_scale=scale_of(0),
        uncensored=tuple(map(tidy, course.uncensored)),
    )
    others = other_endings(counted.sums("competing"), counted.sums("censoring"), noise)
    if plan.has_competing and len(outcomes) > 1:
        (rate,) = tidy([competing_rate(counted.sums("competing"), counted.sums("censoring"))])
        plan = replace(plan, competing_rate=rate)
    cuts = tuple(_cuts(measure, counted, others) for measure in plan.measures())
    return plan if set(cuts) == {USUAL_CUTS} else replace(plan, cuts=cuts)


def _cuts(measure: Measure, counted: Counted, others: Floats) -> Cuts:
    if not measure.has_hazards:
        return USUAL_CUTS
    if measure.population_plan.subgroup is None:
        events, noise = total(counted.row("outcomes' events", measure.outcome), 1)
        rows = (total(counted.patients) + counted.surely("further rows")[0]) * measure.outcome_plan.recorded
    else:
        events, noise = counted.row("subgroups' events", measure.population_plan.subgroup)
        rows = total(counted.sums("subgroups")[measure.population_plan.subgroup])
    others = others + measure.outcome_plan.further_loss * np.diff(FINE_EDGES)
    return cuts_for(events, max(float(rows), _LEAST_ROWS), others, math.sqrt(noise.max()))


def _further_losses(outcomes: Sequence[OutcomePlan]) -> tuple[float, ...]:
    """As if hazards were constant. They are rounded down to halves, so that outcomes share their weights."""
    lived = floats([each.mean / each.rate if each.rate else 1.0 for each in outcomes])
    leaving = bisect(lambda hazard: lived - (1 - exp(-hazard)) / hazard, np.zeros(len(lived)), MOST_LOSS, 10)
    losses = np.maximum(leaving - [each.rate for each in outcomes], 0.0)
    return tidy(np.floor(2 * np.maximum(losses - losses[0], 0.0)) / 2)


def _shares(encoding: Encoding, terms: Floats) -> tuple[float, ...]:
    shares = np.clip(terms / max(float(terms[-1]), 1.0), 0.0, 0.999)
    shares[number_terms(encoding)] = 1.0
    shares[-1] = 0.0
    return tidy(shares) if encoding.columns else ()


def tidy(values: Floats | Sequence[float]) -> tuple[float, ...]:
    """To four digits, which keeps a request short."""
    return tuple(float(f"{value:.4g}") for value in floats(values).tolist())
