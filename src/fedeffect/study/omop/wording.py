"""A design as a paper's methods would state it."""

from collections.abc import Iterator

from msgspec import UNSET

from fedeffect.study.grammar import and_terms
from fedeffect.study.model import Question
from fedeffect.study.omop import columns
from fedeffect.study.omop.design import Design, design_of
from fedeffect.study.omop.measures import measures_in_words
from fedeffect.study.omop.sets import death_in_words


def design_in_words(question: Question) -> Iterator[str]:
    return (sentence for _, sentence in design_by_component(question))


def design_by_component(question: Question) -> Iterator[tuple[str, str]]:
    """Each sentence, after the part of a trial's protocol that it belongs to."""
    design = design_of(question)
    parts = {
        "Treatment strategies": _strategies,
        "Eligibility": _eligibility,
        "Outcomes": _outcome,
        "Follow-up": _follow_up,
    }
    if design.measures:
        del parts["Outcomes"], parts["Follow-up"]
    for component, sentences in parts.items():
        yield from ((component, sentence) for sentence in sentences(design))
    if question.cohort and columns.UNTREATED in and_terms(question.cohort):
        yield "Eligibility", f"Those who are still on {design.arms[1]} from before day 0 are left out."
    if design.measures:
        yield from measures_in_words(question)
        yield from (("Follow-up", sentence) for sentence in _censoring(design))
    if excluded := design.index.excluded_covariates:
        yield "Assignment", f"Records of {' or '.join(excluded)} are left out of the patients' histories."


def _strategies(design: Design) -> Iterator[str]:
    first, second = design.arms
    if design.entry:
        still = "in hospital" if design.from_discharge else "at risk"
        start = "a patient's first record"
        if design.takes_all_episodes:
            start = "the start of each episode"
            yield (
                f"Every episode of {first} is a row, and the figures are for episodes. The intervals allow "
                "for a patient's episodes being alike."
            )
        compared = (
            f"Those given {second} by day {design.landmark} are compared with the rest, among those still "
            f"{still} after that day."
        )
        if design.grace:
            compared = (
                f"Starting {second} by day {design.grace} is compared with not doing so, in everyone. Under "
                "the first, patients start on the earlier days as they did, and all others on that day."
            )
        yield f"Day 0 is {start} of {first}. {compared}"
    else:
        yield f"New users of {first} are compared with new users of {second}. Day 0 is the first exposure."
    if design.entry and design.last_start < design.landmark:
        yield f"To be known by then, {second} must start by day {design.last_start}."
    for name in design.arms:
        yield from _qualifications(design, name)


def _eligibility(design: Design) -> Iterator[str]:
    index = design.index
    period = (
        f", with day 0 from {index.study_period[0]} to {index.study_period[1]}" if index.study_period else ""
    )
    yield f"Patients need {_days(index.prior_observation_days)} of prior observation{period}."
    if index.washout_days is not UNSET and design.takes_all_episodes:
        yield f"An episode counts only if it follows {_days(index.washout_days)} that no such record covers."
    elif index.washout_days is not UNSET:
        yield (
            "If the first record fails that, day 0 is the first that does not, and that follows "
            f"{_days(index.washout_days)} that no such record covers."
        )
    if design.new_users:
        yield "Those who start both drugs on day 0 are left out."
    if design.measures:
        return
    if design.concepts[design.outcomes[0]].next:
        yield f"An earlier {design.arms[0]} leaves nobody out."
    elif index.outcome_washout_days is UNSET:
        yield "An earlier outcome leaves a patient out, for that outcome alone."
    elif index.outcome_washout_days:
        yield (
            f"An earlier outcome leaves a patient out only in the {_days(index.outcome_washout_days)} before "
            "follow-up."
        )
    else:
        yield "Patients with an earlier outcome are kept."


def _outcome(design: Design) -> Iterator[str]:
    start = "discharge" if design.from_discharge else f"day {design.landmark}"
    when = "on or after" if design.grace and not design.from_discharge else "after"
    yield f"The outcome is a first {design.outcomes[0]} {when} {start}."
    yield from _qualifications(design, design.outcomes[0])


def _follow_up(design: Design) -> Iterator[str]:
    end = f"{_days(design.horizon)} after discharge" if design.from_discharge else f"at day {design.horizon}"
    yield f"Follow-up ends {end}, at death, or when observation ends."
    if design.from_discharge:
        yield "A transfer is no discharge. A patient who dies in hospital counts as dying on the first day."
    yield from _censoring(design)
    if (outcome := design.concepts[design.outcomes[0]]).death is not True or outcome.cause:
        yield "Where a hospital records deaths, one that is not the outcome is a competing event."


def _censoring(design: Design) -> Iterator[str]:
    if design.censoring:
        yield f"It is censored at a record of {' or '.join(design.censoring)}."
    if design.new_users and (rule := design.new_users.on_treatment):
        switch = ", or on starting the other drug" if rule.censor_at_switch else ""
        yield (
            f"It also ends {_days(rule.lag_days)} after treatment stops, allowing gaps of {rule.gap_days} "
            f"days{switch}."
        )


def _qualifications(design: Design, name: str) -> Iterator[str]:
    concepts = design.concepts[name]
    if concepts.next:
        yield f"It is the next {concepts.next} that starts after the one of day 0 has ended."
    elif concepts.is_derived:
        yield f"Records of {name} count only as its definition says."
        return
    elif concepts.gap_days is not None:
        yield f"Records of {name} with at most {_days(concepts.gap_days)} between them are one episode."
    if concepts.results:
        yield f"A test counts as {name} only with one of the listed results."
    if concepts.discharged_to:
        yield f"A visit counts as {name} on its last day, and only if it ended in one of the listed places."
    if concepts.during and concepts.included:
        yield f"A record counts as {name} only during {concepts.during}."
    if concepts.death:
        yield f"The outcome includes {death_in_words(concepts)}."


def _days(count: int) -> str:
    return "1 day" if count == 1 else f"{count} days"
