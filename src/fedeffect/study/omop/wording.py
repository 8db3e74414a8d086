"""A design as a paper's methods would state it."""

from collections.abc import Iterator

from msgspec import UNSET

from fedeffect.study.model import Question
from fedeffect.study.omop.design import design_of
from fedeffect.study.omop.sections import death_in_words


def design_in_words(question: Question) -> Iterator[str]:
    design = design_of(question)
    index = design.index
    first, second = design.arms
    if design.entry:
        yield (
            f"Day 0 is a patient's first record of {first}. Those given {second} by day {design.landmark} "
            "are compared with the rest, among those still at risk after that day."
        )
    else:
        yield f"New users of {first} are compared with new users of {second}. Day 0 is the first exposure."
    if index.washout_days is not UNSET:
        yield (
            "If that date is outside the study period or lacks prior observation, day 0 is the first that "
            f"does not, and that follows {index.washout_days} days that no such record covers."
        )
    period = (
        f", with day 0 from {index.study_period[0]} to {index.study_period[1]}" if index.study_period else ""
    )
    yield f"Patients need {index.prior_observation_days} days of prior observation{period}."
    yield (
        f"The outcome is a first {design.outcomes[0]} after day {design.landmark}. Follow-up ends at day "
        f"{design.horizon}, at death, or when observation ends."
    )
    if design.censoring:
        yield f"It is censored at a record of {' or '.join(design.censoring)}."
    if design.new_users and (rule := design.new_users.on_treatment):
        switch = ", or on starting the other drug" if rule.censor_at_switch else ""
        yield (
            f"It also ends {rule.lag_days} days after treatment stops, allowing gaps of {rule.gap_days} "
            f"days{switch}."
        )
    if index.outcome_washout_days is not UNSET:
        yield (
            f"An earlier outcome leaves a patient out only in the {index.outcome_washout_days} days before "
            "follow-up."
            if index.outcome_washout_days
            else "Patients with an earlier outcome are kept."
        )
    if index.excluded_covariates:
        yield f"Records of {' or '.join(index.excluded_covariates)} are left out of the patients' histories."
    for name in (*design.arms, design.outcomes[0]):
        concepts = design.concepts[name]
        if concepts.results:
            yield f"A test counts as {name} only with one of the listed results."
        if concepts.during and concepts.included:
            yield f"A record counts as {name} only during {concepts.during}."
        if concepts.death:
            yield f"The outcome includes {death_in_words(concepts)}."
