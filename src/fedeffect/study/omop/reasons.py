"""Why a record that a study may need was dropped, cut short or doubted. Sites and results share this list.

The shares are judgements, and journal/accounting-for-records.md has the reasons for them. No wording holds a
digit, since a site withholds a refusal that has a number of its own.
"""

from typing import Literal, NamedTuple


class Reason(NamedTuple):
    finding: str
    most: float | None = None
    """The share of patients that it may touch, if that is not the usual one for their concept set."""
    remedy: str | None = None
    """What the analyst can write in the study. With none, the fault is in the hospital's export."""
    stops: Literal["always", "if it selects", "never"] = "always"
    """Whether a site with more than that sits out. A column that is only adjusted for selects nobody."""


REASONS: dict[str, Reason] = {
    # Records that match a set
    "undated records": Reason("many of its records have no date, or one that stands for unknown"),
    "records of nobody": Reason(
        "many of its records have a person_id that is blank, or not in the table person"
    ),
    "posthumous records": Reason(
        "many of its records are dated just after the patient's death, and would not count"
    ),
    "rough dates": Reason(
        "many of its records are dated by their month or year alone, and so seem to come before the treatment"
    ),
    "unended records": Reason(
        "many of its records end on a date that stands for unknown, such as that of the export, and would "
        "last too long",
        0.5,
    ),
    "blank ends": Reason(
        "many of those records have no usable visit_end_date, or drug_exposure_end_date or days_supply, so "
        "their lengths are not known"
    ),
    "one-day records": Reason(
        "it rests on stays or exposures that nearly all end on the day when they start", 0.1, stops="never"
    ),
    "blank results": Reason(
        "many of its records have no value_as_concept_id, or lack the destination or cause that it reads",
        0.25,
    ),
    "results that may be lost": Reason(
        "many patients have only tests with no value_as_concept_id, a death with no standard cause, or a "
        "discharge to a place whose concept is not standard",
        stops="never",
    ),
    "blank values": Reason(
        "many patients have only records with no value_as_number", 0.25, stops="if it selects"
    ),
    "codes for unknown": Reason(
        "its values seem to hold a code for 'unknown', which would be read as a value and belongs under "
        "`missing` in site.toml",
        stops="if it selects",
    ),
    "other scales": Reason(
        "its values are on another scale than at most sites, though they are labelled with the same unit"
    ),
    # Records that nearly match one
    "other results": Reason(
        "many of its tests have another result{example}, which may mean the same as those listed",
        remedy="Add its id to the set's `results`, or else to its `ignored_results`",
        stops="if it selects",
    ),
    "unlisted results": Reason(
        "many patients have only records with results that it does not list",
        None,
        "Add any that should count to the set's `results`, and the rest to its `ignored_results`",
        "never",
    ),
    "other units": Reason(
        "many patients have values only in another unit{example}, or in none",
        0.05,
        "Give each unit's factor under the lookback's `other_units`, or list it under `ignored_units`",
        "if it selects",
    ),
    "other visits": Reason(
        "many hospital visits are recorded as another kind{example}, which that set omits",
        remedy="Add that kind to the set's `include`, or else to its `exclude`",
        stops="if it selects",
    ),
    "unmapped visits": Reason(
        "many visits of several nights have no standard concept, and may be admissions", stops="if it selects"
    ),
    "other names": Reason(
        "it lists a local concept id, whose name here{example} is not the one that most sites give it",
        remedy="List the names that are meant under the set's `names`",
    ),
    "retired concepts": Reason(
        "many records in its tables have a concept that is no longer standard, and the site has no table "
        "concept_relationship to say what that maps to",
        0.25,
        stops="if it selects",
    ),
    "unplaced concepts": Reason(
        "many records in its tables have a concept, such as a diagnosis or a race, that is not standard and "
        "maps to none, or that concept_ancestor lacks",
        0.04,
        stops="never",
    ),
    "unmapped records": Reason(
        "in some months many more records than usual have no standard concept", 0.04, stops="never"
    ),
    "unmapped periods": Reason(
        "in some months many more records than usual have no standard concept, and its own dwindle then",
        0.05,
        stops="if it selects",
    ),
    "blank positions": Reason(
        "many patients have only diagnoses whose status and type do not say which was the primary one",
        0.95,
        stops="if it selects",
    ),
    "unread records": Reason(
        "many patients have its concepts only in a table, under a code or in a unit that its ATLAS "
        "definition does not read, or without the visit_occurrence_id that it needs",
        0.1,
        stops="never",
    ),
    # Tables
    "absent tables": Reason(
        "other sites have many of its records in {table}, and it has no table {table}, or an empty one"
    ),
    "unseen tables": Reason(
        "some of its concepts belong in {table}, which is absent, empty or not allowed",
        remedy="To do without those concepts at every site, list them under the set's `exclude`",
    ),
    "outages": Reason("a table that holds it has no records for months, though observation periods go on"),
    # Deaths and people
    "undated deaths": Reason("many deaths have no date, or one that stands for unknown"),
    "deaths of nobody": Reason("many deaths have a person_id that is blank, or not in the table person"),
    "late deaths": Reason(
        "many deaths fall just after the patient's observation period ends, and would not count"
    ),
    "early deaths": Reason("many deaths are dated before the patient's treatment or entry event"),
    "faulty periods": Reason("many observation periods have no start, or end before they start", 0.02),
    "undated periods": Reason(
        "many observation periods start on a date that stands for unknown, so prior observation is not known",
        0.02,
    ),
    "short periods": Reason(
        "many observation periods end with the patient's last visit, so only those who do not come back are "
        "lost to follow-up",
        0.05,
    ),
    "absent periods": Reason("many patients have no observation period", 0.1),
    "shared ids": Reason("many rows of the table person share a person_id, but not a year of birth", 0.02),
    "late births": Reason("many patients have records from before their year of birth", 0.05),
    "unknown ages": Reason(
        "many patients have no year of birth, or one that stands for unknown", 0.25, stops="if it selects"
    ),
    "unknown sexes": Reason(
        "many patients have a gender_concept_id that is neither female nor male", 0.25, stops="if it selects"
    ),
}

ACCEPTABLE = tuple(name for name, each in REASONS.items() if not each.remedy and each.stops != "never")
"""Those that a hospital may say are harmless."""


def in_words(reason: str, example: str = "", table: str = "") -> str:
    """The cause of a refusal, with the line that would settle it. It lacks its last full stop."""
    finding, _, remedy, _ = REASONS[reason]
    remedy = remedy or (
        f'The hospital must correct that, or else add `accept = ["{reason}"]` to [source] in site.toml'
    )
    is_named = example and not any(map(str.isdigit, example))
    return f"{finding.format(example=f' ({example})' if is_named else '', table=table)}. {remedy}"
