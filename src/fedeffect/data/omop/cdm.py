"""The tables and columns that are read. CDM 5.3 and 5.4 differ only in the `DESTINATIONS`."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Literal, NamedTuple

from fedeffect.study.omop.domains import Domain

Kind = Literal["id", "day", "number", "text"]


class Field(NamedTuple):
    """A CDM column. A `day` counts from 1970, and an optional column that is absent is read as blank."""

    column: str
    kind: Kind
    is_optional: bool = False
    is_extra: bool = False
    """Few criteria read it. So a fault in it stops no load, and its part is taken to lack it."""


@dataclass(frozen=True)
class CdmTable:
    name: str
    fields: Mapping[str, Field]
    """By the names that queries use."""
    is_vocabulary: bool = False
    is_extra: bool = False
    """Most studies do without it. So a fault in it stops no load, and the site is taken to lack it."""

    @property
    def key(self) -> str | None:
        """The field in whose order a store keeps it."""
        name, field = next(iter(self.fields.items()))
        return name if field.kind == "id" else None

    @property
    def is_coded(self) -> bool:
        """Whether its rows are patients' records of concepts."""
        return "concept" in self.fields and not self.is_vocabulary


_PERSON = Field("person_id", "id")
_VALUE = {
    "value": Field("value_as_number", "number", True),
    "unit": Field("unit_concept_id", "id", True),
    "result": Field("value_as_concept_id", "id", True),
}


def _extra(column: str, kind: Kind = "id") -> Field:
    return Field(column, kind, True, True)


def _events(name: str, prefix: str, start: str, **others: Field) -> CdmTable:
    fields = {"person": _PERSON, "concept": Field(f"{prefix}_concept_id", "id"), "day": Field(start, "day")}
    origin = {
        "source": _extra(f"{prefix}_source_concept_id"),
        "type": _extra(f"{prefix}_type_concept_id"),
        "visit": _extra("visit_occurrence_id"),
        "id": _extra(f"{name}_id"),
    }
    return CdmTable(name, fields | others | origin)


EVENTS: Mapping[Domain, CdmTable] = {
    "condition": _events(
        "condition_occurrence",
        "condition",
        "condition_start_date",
        last_day=_extra("condition_end_date", "day"),
        status=_extra("condition_status_concept_id"),
    ),
    "drug": _events(
        "drug_exposure",
        "drug",
        "drug_exposure_start_date",
        last_day=Field("drug_exposure_end_date", "day", True),
        supply=Field("days_supply", "number", True),
        quantity=_extra("quantity", "number"),
        refills=_extra("refills", "number"),
    ),
    "procedure": _events(
        "procedure_occurrence", "procedure", "procedure_date", last_day=_extra("procedure_end_date", "day")
    ),
    "measurement": _events(
        "measurement",
        "measurement",
        "measurement_date",
        **_VALUE,
        low=_extra("range_low", "number"),
        high=_extra("range_high", "number"),
    ),
    "observation": _events("observation", "observation", "observation_date", **_VALUE),
    "device": _events(
        "device_exposure",
        "device",
        "device_exposure_start_date",
        last_day=_extra("device_exposure_end_date", "day"),
    ),
    "visit": _events(
        "visit_occurrence",
        "visit",
        "visit_start_date",
        last_day=Field("visit_end_date", "day", True),
        care_site=_extra("care_site_id"),
        discharged_to=_extra("discharged_to_concept_id"),
        discharge_to=_extra("discharge_to_concept_id"),
    ),
}
DESTINATIONS = ("discharged_to", "discharge_to")
UNSTATED = (0, 8522, 8552, 44814649, 44814650, 44814653, 44814659, 44814660)
"""No standard concept says other, unknown, several or declined, so a race or a destination may have these."""
"""One field, as CDM 5.4 and 5.3 name it."""


def _eras(prefix: str, **others: Field) -> CdmTable:
    fields = {
        "person": _PERSON,
        "concept": Field(f"{prefix}_concept_id", "id"),
        "day": Field(f"{prefix}_era_start_date", "day"),
        "last_day": Field(f"{prefix}_era_end_date", "day"),
        "id": _extra(f"{prefix}_era_id"),
    }
    return CdmTable(f"{prefix}_era", fields | others, is_extra=True)


ERAS: Mapping[Domain, CdmTable] = {
    "condition": _eras("condition", count=_extra("condition_occurrence_count", "number")),
    "drug": _eras("drug", count=_extra("drug_exposure_count", "number")),
}
PERSON = CdmTable(
    "person",
    {
        "person": _PERSON,
        "sex": Field("gender_concept_id", "id"),
        "born": Field("year_of_birth", "id"),
        "race": _extra("race_concept_id"),
        "ethnicity": _extra("ethnicity_concept_id"),
    },
)
PERIOD = CdmTable(
    "observation_period",
    {
        "person": _PERSON,
        "first_day": Field("observation_period_start_date", "day"),
        "last_day": Field("observation_period_end_date", "day"),
        "id": _extra("observation_period_id"),
    },
)
DEATH = CdmTable(
    "death", {"person": _PERSON, "day": Field("death_date", "day"), "cause": _extra("cause_concept_id")}
)
CONCEPT = CdmTable(
    "concept",
    {
        "concept": Field("concept_id", "id"),
        "name": Field("concept_name", "text", True),
        "domain": Field("domain_id", "text", True),
        "kind": Field("concept_class_id", "text", True),
        "standard": Field("standard_concept", "text", True),
        "invalid": _extra("invalid_reason", "text"),
    },
    is_vocabulary=True,
)
ANCESTOR = CdmTable(
    "concept_ancestor",
    {"ancestor": Field("ancestor_concept_id", "id"), "descendant": Field("descendant_concept_id", "id")},
    is_vocabulary=True,
)
RELATIONSHIP = CdmTable(
    "concept_relationship",
    {
        "concept": Field("concept_id_1", "id"),
        "other": Field("concept_id_2", "id"),
        "kind": Field("relationship_id", "text"),
        "withdrawn": Field("invalid_reason", "text", True),
    },
    is_vocabulary=True,
)
VOCABULARY = CdmTable(
    "vocabulary",
    {"id": Field("vocabulary_id", "text"), "version": Field("vocabulary_version", "text", True)},
    is_vocabulary=True,
)
CDM_SOURCE = CdmTable(
    "cdm_source",
    {
        "model": Field("cdm_version", "text", True),
        "released": Field("cdm_release_date", "text", True),
        "vocabulary": Field("vocabulary_version", "text", True),
    },
)
TABLES = (
    PERSON,
    PERIOD,
    DEATH,
    *EVENTS.values(),
    *ERAS.values(),
    CONCEPT,
    ANCESTOR,
    RELATIONSHIP,
    VOCABULARY,
    CDM_SOURCE,
)

MAPPINGS = ("Maps to", "Concept replaced by")
AS_VALUE = "Maps to value"
"""These three are the only kinds of relationship that are kept."""
SEX_CONCEPTS = (8532, 8507)
"""In the order of `columns.SEXES`."""

UNREAD = 2**31 - 1
"""Stands for the ends of records in a batch that has an unreadable one. Most studies never need them."""
LONG_AGO = -25_567  # 1 January 1900, in days from 1970
DAYS_AFTER_DEATH = 60  # by the CDM's convention, later care casts doubt on the date
