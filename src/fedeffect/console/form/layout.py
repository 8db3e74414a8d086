"""The form's sections and their wording. A key that has no field here is edited as TOML, under Other keys."""

from functools import cache
from typing import NamedTuple

from msgspec import inspect

from fedeffect.console.form.fields import Among, Field, typed, with_type
from fedeffect.designs.words import every_field
from fedeffect.study.changes import Edits
from fedeffect.study.model import Study

DESIGNS = {
    "new_users": (
        "Compare two drugs",
        "New users of one drug against new users of another, from the hospitals' OMOP tables.",
    ),
    "drugs": ("Screen several drugs", "Compare every pair of up to 32 drugs, on the same outcomes."),
    "entry": (
        "Treated or not, after an event",
        "Patients treated soon after an admission or a diagnosis, against those who were not.",
    ),
    "flat": (
        "Compare two groups in the hospitals' tables",
        "Choose the treatment, the outcome and the covariates from the columns that hospitals offer.",
    ),
    "levels": ("Screen the values of a column", "Compare every pair of them, on the same outcomes."),
    "conditions": ("Screen groups that you define", "The same, with a condition for each group."),
}
FLAT = ("flat", "levels", "conditions")
AS_TEXT = "file"
"""In place of a design: a form with no fields, so that every key is edited as TOML."""


class Section(NamedTuple):
    title: str
    fields: tuple[Field, ...]
    is_folded: bool = False


def _sets(key: str, label: str, hint: str = "", *, is_required: bool = False) -> Field:
    return Field(key, label, hint, is_required=is_required, among="sets", has_search=True)


def _column(key: str, label: str, hint: str = "", *, is_required: bool = False) -> Field:
    return Field(key, label, hint, is_required=is_required, among="columns")


_CONTROLS = "Events that neither arm can cause. An effect on them is a sign of bias."
_ESTIMAND = Field(
    "estimand",
    "Whom is the effect for?",
    default="ate",
    labels={
        "ate": "Everyone in the cohort (ATE)",
        "att": "The patients who were treated (ATT)",
        "overlap": "Patients who might have had either treatment (overlap weights)",
    },
)
_ARMS_IN_ORDER = "In each pair, the earlier one is the target, so put the usual comparator last."
_SCREENED = {
    "drugs": with_type(
        _sets("new_users.arms", "Drugs", _ARMS_IN_ORDER, is_required=True),
        [inspect.type_info(tuple[str, ...])],
    ),
    "levels": with_type(
        Field(
            "arms",
            "Values to compare",
            f"One on each line. Put a number in single quotes if the column holds text. {_ARMS_IN_ORDER}",
            is_required=True,
        ),
        [inspect.type_info(tuple[str | int, ...])],
    ),
    "conditions": with_type(
        Field(
            "arms",
            "Groups to compare",
            f"Each has a name, and a condition such as dose >= 10. {_ARMS_IN_ORDER}",
            is_required=True,
            within=(Field("value", "Condition", is_required=True, is_formula=True),),
        ),
        [inspect.type_info(dict[str, str])],
    ),
}
"""A screen's arms. They are no key of a study, so their types are given here."""
_ARMS = {
    "new_users": (
        _sets("new_users.target", "Target drug", "Its first use is day 0.", is_required=True),
        _sets("new_users.comparator", "Comparator", "Another drug for the same illness.", is_required=True),
    ),
    "flat": (
        Field(
            "treatment",
            "Treatment",
            "A column of 0 and 1, or a condition such as drug = 'heparin'.",
            is_required=True,
            is_formula=True,
            among="columns",
        ),
    ),
    "drugs": (_SCREENED["drugs"],),
    "levels": (_column("treatment", "Treatment column", is_required=True), _SCREENED["levels"]),
    "conditions": (_SCREENED["conditions"],),
    "entry": (
        _sets("entry.event", "Entry event", "Its start is day 0.", is_required=True),
        _sets("entry.treatment", "Treatment", is_required=True),
        Field(
            "entry.landmark_days",
            "Treated by day",
            "Time at risk starts after it.",
            is_required=True,
            unless="entry.grace_days",
        ),
        Field("entry.grace_days", "Or: a grace period, to day", "Everyone is then at risk from day 0."),
        Field(
            "entry.episodes",
            "Entry events that count",
            default="first",
            labels={"first": "Each patient's first", "all": "Every one, such as every stay"},
        ),
    ),
}
_FLAT_FOLLOW_UP = (
    _column("follow_up.time", "Time column", "To the event, or to the end of follow-up.", is_required=True),
    Field("follow_up.horizon", "Horizon", "In the time column's units.", is_required=True),
    _column("follow_up.competing", "Competing event", "Such as death."),
    _column("follow_up.competing_time", "Its time", "Needed if some outcome's follow-up ends before it."),
    Field(
        "follow_up.on_treatment",
        "End follow-up when treatment ends",
        within=(
            _column("follow_up.on_treatment.stop", "Time of stopping"),
            Field("follow_up.on_treatment.lag", "Time at risk after stopping"),
            _column("follow_up.on_treatment.switch", "Time of switching to the other arm"),
        ),
    ),
    Field("follow_up.times", "Other outcomes' own time columns", within=(_column("value", "Column"),)),
)
_OUTCOME_TYPES = {"binary": "Yes or no", "continuous": "A number", "survival": "Time to an event"}
_BOUNDS = Field("outcome_bounds", "Bounds on an outcome that is a number", "Such as 0 to 30.")
_FLAT_QUESTION = (
    _column("outcome", "Outcome", "A column, or a condition.", is_required=True),
    Field(
        "outcome_type",
        "Kind of outcome",
        is_required=True,
        labels=_OUTCOME_TYPES,
        opened_by="survival",
        within=_FLAT_FOLLOW_UP,
    ),
)
_ON_TREATMENT = Field(
    "new_users.on_treatment",
    "End follow-up when treatment ends",
    "Otherwise patients are followed by intention to treat.",
    within=(
        Field("new_users.on_treatment.gap_days", "Longest gap between prescriptions, in days"),
        Field("new_users.on_treatment.lag_days", "Days at risk after stopping"),
        Field("new_users.on_treatment.censor_at_switch", "Also end it at a switch to the other drug"),
    ),
)
_CONCEPTS = Field(
    "concepts",
    "Concept sets",
    "Each concept that you choose above makes a set. Edit it here, with commas between concept ids.",
    within=(
        Field("include", "Concepts, with their descendants"),
        Field("exclude", "Less these, with their descendants"),
        Field("include_only", "Concepts, without descendants"),
        Field("exclude_only", "Less these, without descendants"),
        Field("results", "A test counts only with these results"),
        Field("ignored_results", "Other results, which are known not to count"),
        Field("discharged_to", "A visit counts only as its discharge to these places"),
        Field("of", "Or: the episodes of this other set"),
        Field("atlas", "Or: a cohort or concept set from ATLAS", "Paste the JSON that ATLAS exports."),
        Field("value", "A test counts only with such a value", "Such as < 15, or between 3 and 5."),
        Field("unit", "Concept id of that value's unit"),
        Field("position", "Position of a diagnosis", labels={"primary": "Only the primary one"}),
        Field("during", "Only during this other set"),
        Field("stockpile", "Early refills add to the supply", labels={"false": "No", "true": "Yes"}),
        Field(
            "gap_days",
            "Join records into one episode across gaps of",
            "In days. With 0, transfers make one stay.",
        ),
        Field("min_days", "Only episodes that last at least", "In days."),
        Field("with.concepts", "Only with an episode of this set nearby", "As for a confirmed diagnosis."),
        Field("with.days", "That episode starts on these days", "From this one's first, such as 1 to 365."),
        Field("with.count", "Least number of such episodes"),
        Field("without.concepts", "Only without an episode of this set nearby"),
        Field("without.days", "No such episode starts on these days", "Such as -365 to -1."),
        Field("next", "Or: the next episode of the entry event's set", "Its name, as for a readmission."),
        Field(
            "death", "Death counts too", labels={"false": "No", "true": "Yes", "during": "During that set"}
        ),
        Field("cause", "Only a death whose cause is in this other set"),
    ),
)
_LOOKBACKS = Field(
    "lookbacks",
    "Lookbacks",
    "A set's records in a window of days, for use in criteria or as a covariate.",
    within=(
        Field("concepts", "Concept set", "The name of one above.", is_required=True),
        Field("days", "Days"),
        Field(
            "take",
            "Value",
            labels={
                "any": "Any record",
                "count": "How many",
                "days": "Days covered",
                "latest": "Latest value",
            },
        ),
        Field("unit", "Concept id of the latest value's unit"),
        Field(
            "other_units", "Other units, with their factors", "Such as 8749 to 0.0113, with commas between."
        ),
        Field("ignored_units", "Units that are not wanted"),
    ),
)
_MEASURES = (
    Field(
        "measures",
        "Measures",
        "A set's records in a window after day 0. Choose one as the outcome, and leave the days of follow-up "
        "blank.",
        within=_LOOKBACKS.within,
    ),
    Field("outcome_type", "Kind of outcome", default="survival", labels=_OUTCOME_TYPES),
    _BOUNDS,
)
_COVERAGE = Field(
    "coverage",
    "Publish without hospitals that are slow or offline",
    "Otherwise the study waits for every hospital, and must cover 80% of patients.",
    within=(
        Field("coverage.wait_s", "Seconds to wait for them"),
        Field("coverage.min_patient_share", "Least share of patients, from 0 to 1"),
        Field("coverage.min_site_share", "Least share of hospitals, from 0 to 1"),
        Field("coverage.required", "Hospitals that must contribute", among="sites"),
    ),
)
_WITHOUT_SITES = Field("sites.exclude", "Leave out these hospitals", among="sites")
_SUBGROUPS = Field(
    "subgroups",
    "Subgroups",
    "Each has a name, and a condition such as age >= 65.",
    within=(Field("value", "Condition", is_required=True, is_formula=True),),
)
_DERIVED = Field(
    "derived",
    "Derived columns",
    "Each has a name, and a formula such as weight / (height * height).",
    within=(Field("value", "Formula", is_required=True, is_formula=True),),
)
_LABELS = (
    Field("labels.treated", "Name of the treated arm", "Such as apixaban."),
    Field("labels.control", "Name of the other arm"),
    Field("labels.outcome", "Name of the outcome"),
)
_UNITS = (
    Field("labels.outcome_unit", "Unit of an outcome that is a number"),
    Field("labels.time_unit", "Unit of the time column", "Such as days or years."),
)
_TITLE = Field("title", "Title", "How the study is listed, and the heading of its report.")
_TRIM = Field("trim", "Propensities to keep", "Such as 0.05 to 0.95. Left blank, nobody is trimmed.")
_MODIFIERS = "The result shows how the effect varies with each, and can give it for a kind of patient."


@cache
def sections(design: str) -> tuple[Section, ...]:
    if design == AS_TEXT:
        return ()
    scope = [inspect.type_info(Study)]

    def with_its_type(field: Field) -> Field:
        return field if field is _SCREENED.get(design) else typed(field, scope)

    listed = _flat(design) if design in FLAT else _omop(design)
    listed.append(Section("Other designs", every_field(), is_folded=True))
    labels = _LABELS[-1:] if design in _SCREENED else _LABELS  # a screen's arms go by their own names
    wording = (*labels, *_UNITS) if design in FLAT else labels
    listed.append(Section("The report's wording", wording, is_folded=True))
    listed.append(Section("Hospitals", (_COVERAGE, _WITHOUT_SITES), is_folded=True))
    found = [each._replace(fields=tuple(map(with_its_type, each.fields))) for each in listed]
    return (*found, Section("Variants", (_variants(design),), is_folded=True))


def fields_of(design: str) -> list[Field]:
    return [field for section in sections(design) for field in section.fields]


def _flat(design: str) -> list[Section]:
    criteria = "Such as age >= 18 AND payer <> 'self'. Left blank, every row is studied."
    patients = (
        Field("cohort", "Eligibility criteria", criteria, is_formula=True),
        _column("covariates", "Adjust for", "Every confounder, measured before treatment.", is_required=True),
        _ESTIMAND,
    )
    outcomes = (
        _column("secondary_outcomes", "Secondary outcomes"),
        _column("negative_controls", "Negative controls", _CONTROLS),
    )
    advanced = (
        _TRIM,
        _column("cluster", "Cluster", "A column such as the ward, if treatment is decided for whole groups."),
        _BOUNDS,
        Field("secondary_bounds", "Bounds on secondary outcomes", within=(Field("value", "Bounds"),)),
        Field(
            "rows_per_patient", "Most rows for which a patient counts", "A higher limit brings more noise."
        ),
        _DERIVED,
    )
    modifiers = _column("modifiers", "Effect modifiers", f"Each must be a covariate. {_MODIFIERS}")
    return [
        Section("The question", (_TITLE, *_ARMS[design], *_FLAT_QUESTION)),
        Section("The patients", patients),
        Section("More outcomes", outcomes, is_folded=True),
        Section("Subgroups and effect modifiers", (_SUBGROUPS, modifiers), is_folded=True),
        Section("Trimming, clusters and derived columns", advanced, is_folded=True),
    ]


def _omop(design: str) -> list[Section]:
    question = (
        _TITLE,
        *_ARMS[design],
        _sets("outcome", "Outcome", "Patients who have had it before are left out.", is_required=True),
        Field("follow_up.horizon", "Days of follow-up", is_required=True, unless="measures"),
    )
    design = "entry" if design == "entry" else "new_users"
    criteria = "Such as age >= 18 AND sex = 'female'. Search to require or exclude a history of something."
    patients = (
        Field("cohort", "Eligibility criteria", criteria, is_formula=True, has_search=True),
        Field(f"{design}.prior_observation_days", "Days of observation needed before day 0"),
        Field(f"{design}.study_period", "Dates of day 0", "Such as 2015-01-01 to 2023-12-31."),
        _ESTIMAND,
    )
    outcomes = (
        _sets("secondary_outcomes", "Secondary outcomes"),
        _sets("negative_controls", "Negative controls", _CONTROLS),
    )
    at_risk = [
        _sets(f"{design}.censor_at", "Censor at the first record of"),
        Field(f"{design}.washout_days", "Washout, in days", "A new start after so long can be day 0."),
        Field(f"{design}.outcome_washout_days", "Outcome washout, in days", "An older one excludes nobody."),
    ]
    if design == "new_users":
        at_risk = [_ON_TREATMENT, Field("new_users.landmark_days", "Start after day", default=0), *at_risk]
    else:
        origins = {"entry": "Day 0", "discharge": "Discharge, which is the entry episode's last day"}
        at_risk = [Field("follow_up.from", "Count follow-up from", default="entry", labels=origins), *at_risk]
    adjusted = "Age, sex, year, common measurements and all of a patient's history are always adjusted for."
    adjustment = (
        Field("covariates", "Known confounders", adjusted, among="history", has_search=True),
        _sets(
            f"{design}.excluded_covariates", "Do not adjust for", "Records that only announce a treatment."
        ),
        Field(
            f"{design}.covariate_days",
            "Windows of history, in days",
            "If blank: the year and month before, and day 0 without its drugs, procedures and devices.",
        ),
        _TRIM,
        Field("cluster", "Cluster", "Write care_site if treatment is decided for whole wards or practices."),
    )
    modifiers = Field("modifiers", "Effect modifiers", _MODIFIERS, among="baseline", has_search=True)
    return [
        Section("The question", question),
        Section("The patients", patients),
        Section("More outcomes", outcomes, is_folded=True),
        Section("Outcomes that are values or counts", _MEASURES, is_folded=True),
        Section("Time at risk", tuple(at_risk), is_folded=True),
        Section("Subgroups and effect modifiers", (_SUBGROUPS, modifiers), is_folded=True),
        Section("Adjustment", adjustment, is_folded=True),
        Section("Concept sets and lookbacks", (_CONCEPTS, _LOOKBACKS, _DERIVED), is_folded=True),
    ]


def _variants(design: str) -> Field:
    offered: Among = "columns" if design in FLAT else "history"
    changes = [
        Field("restrict", "Only patients with", "A condition, such as age >= 65.", is_formula=True),
        Field("follow_up.horizon", "Another horizon", "The length of follow-up."),
        Field("estimand", "Another population", labels=_ESTIMAND.labels),
        Field("trim", "Propensities to keep", "Such as 0.05 to 0.95."),
        Field("add_covariates", "Also adjust for", among=offered),
        Field("drop_covariates", "Drop these covariates", among="adjusted"),
        Field(_WITHOUT_SITES.key, "Also leave out these hospitals", among="sites", adds_to_main=True),
    ]
    if design in ("new_users", "drugs"):
        changes.append(Field(_ON_TREATMENT.key, _ON_TREATMENT.label))
    hint = "A variant is the study with a change. All are run, and compared in one forest plot."
    keys = inspect.UnionType((inspect.type_info(Study), inspect.type_info(Edits)))
    field = Field("variants", "Sensitivity analyses", hint, within=tuple(changes))
    return with_type(field, [inspect.DictType(inspect.StrType(), keys)])
