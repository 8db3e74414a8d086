"""A study's definition, as the protocol of the trial that it emulates. It needs no estimate."""

from collections.abc import Iterator

from fedeffect.console.wording import bounds, coverage_rule, row_limit
from fedeffect.designs.words import words_of
from fedeffect.study.model import Study
from fedeffect.study.omop import columns
from fedeffect.study.omop.sets import as_set, set_in_words
from fedeffect.study.omop.wording import design_by_component
from fedeffect.study.terms import terms_of

_COMPONENTS = (
    "Eligibility",
    "Treatment strategies",
    "Assignment",
    "Follow-up",
    "Outcomes",
    "Causal contrast",
)


def protocol(study: Study, like: Study | None = None) -> dict[str, list[str]]:
    """Each component's sentences, less the components that it shares with a study that it is `like`."""
    found: dict[str, list[str]] = {component: [] for component in _COMPONENTS}
    for component, sentence in _sentences(study):
        found.setdefault(component, []).append(sentence)
    shared = protocol(like) if like else {}
    found |= {component: ["None."] for component in shared if not found.get(component)}
    return {component: each for component, each in found.items() if each and each != shared.get(component)}


def _sentences(study: Study) -> Iterator[tuple[str, str]]:
    yield from design_by_component(study) if study.is_omop else _flat_design(study)
    implied = columns.RULES if study.is_omop else ()
    criteria = [term for term in (study.cohort or "").split(" AND ") if term not in implied]
    if any(criteria):
        yield "Eligibility", f"Every patient meets: {' AND '.join(criteria)}."
    covariates = ", ".join(name for name in study.covariates if name not in implied) or "no covariate"
    history = ", common measurements and the recorded history" if study.is_omop else ""
    yield "Assignment", f"Treatment is taken to be as if randomised, given {covariates}{history}."
    yield from words_of(study).protocol()
    design = study.new_users or study.entry or study.follow_up
    is_censored = any(getattr(design, rule, None) for rule in ("on_treatment", "censor_at"))
    kind = "per-protocol" if is_censored or words_of(study).censors else "intention-to-treat"
    whom = f"{words_of(study).population()} ({study.resolved_estimand.upper().replace('OVERLAP', 'ATO')})"
    yield "Causal contrast", f"The observational analogue of the {kind} effect, {whom}."
    if study.trim:
        low, high = study.trim
        yield "Causal contrast", f"Patients whose propensity is outside {low:g} to {high:g} are left out."
    if study.secondary_outcomes:
        yield "Outcomes", f"Secondary: {', '.join(study.secondary_outcomes)}."
    for name in (study.outcome, *(study.secondary_outcomes or ())):
        if stated := study.bounds_of(name):
            yield "Outcomes", f"Values of {name} are {bounds(*stated)}."
    if study.rows_per_patient:
        which = "the earliest" if study.is_omop else "at random"
        yield "Eligibility", f"We keep {row_limit(study.rows_per_patient)}, {which}."
    if study.negative_controls:
        yield "Outcomes", f"Negative controls: {', '.join(study.negative_controls)}."
    if study.modifiers:
        yield "Modifiers", ", ".join(study.modifiers)
    yield from _definitions(study)
    if study.sites:
        chosen = ", ".join(study.sites.only or study.sites.exclude)
        yield "Sites", f"We chose only {chosen}." if study.sites.only else f"We chose to leave out {chosen}."
    yield "Coverage rule", coverage_rule(study.coverage)


def _flat_design(study: Study) -> Iterator[tuple[str, str]]:
    terms = terms_of(study)
    yield "Eligibility", "The patients are those of the hospitals' tables."
    yield "Treatment strategies", f"Patients with {study.treatment} are compared with the rest."
    yield "Outcomes", f"The outcome is {study.outcome} ({study.outcome_type})."
    follow_up = study.follow_up
    if follow_up is None:
        return
    start = "time zero" if follow_up.landmark is None else f"a landmark at {follow_up.landmark:g}"
    yield (
        "Follow-up",
        f"From {start} to a horizon of {follow_up.horizon:g} {terms.time_unit}, by {follow_up.time}.",
    )
    if follow_up.treatment_time:
        yield "Treatment strategies", f"Treatment counts if {follow_up.treatment_time} is by the landmark."
    if follow_up.competing:
        yield "Follow-up", f"The competing event is {follow_up.competing}, by {follow_up.competing_column}."
    if window := follow_up.on_treatment:
        stop = f"{window.lag:g} {terms.time_unit} after {window.stop}" if window.lag else f"at {window.stop}"
        ends = [stop] * bool(window.stop) + [f"at {window.switch}"] * bool(window.switch)
        yield "Follow-up", f"It is on treatment, and censored {' or '.join(ends)}."


def _definitions(study: Study) -> Iterator[tuple[str, str]]:
    for name, condition in study.subgroups.items():
        yield "Subgroups", f"{name}: {condition}"
    for name, concepts in (study.concepts or {}).items():
        yield "Concept sets", f"{name}: {set_in_words(as_set(concepts), str)}"
    for name, each in (study.lookbacks or {}).items():
        unit = each.units_in_words("unit {}".format)
        yield (
            "Lookbacks",
            f"{name}: {each.take} of {each.concepts}, days {each.days[0]} to {each.days[1]}{unit}",
        )
    for name, formula in (study.derived or {}).items():
        yield "Derived columns", f"{name}: {formula}"
