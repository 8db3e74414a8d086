"""What a site says of the OMOP tables behind its Profile and Score summaries.

A site makes these arrays safe to send as they are, so they get no further noise.
"""

from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace
from numpy.typing import NDArray

from fedeffect.exact.message import Message
from fedeffect.messages import layout
from fedeffect.study.model import Question
from fedeffect.study.omop import columns
from fedeffect.study.omop.events import HISTORY_DOMAINS, Domain

VERSION_BYTES = 48
NAME_BYTES = 112

OFFERED_MEASUREMENTS = 24
"""In Profile, a site describes this many of its commonest measurements after the covariates. A judgement."""


@dataclass(frozen=True)
class SiteProvenance:
    vocabulary: str
    release: str
    set_hashes: dict[str, int]
    """0 for a concept set that the site cannot use."""
    recorded_sets: set[str]
    """Those in which enough patients have a record."""
    unmapped_percent: dict[Domain, int]
    measurement_names: dict[str, str]
    """For those among the covariates of which enough patients have a value."""


def shapes(question: Question, describes: bool) -> layout.Shapes:
    """Concept sets are in the order of their names. A measurement is its concept and its unit."""
    if not question.is_omop:
        return {}
    sets = len(question.concepts or ())
    return {
        "omop_versions": ("uint8", (2, VERSION_BYTES)),
        "omop_set_hashes": ("int64", (sets,)),
        "omop_recorded_sets": ("uint8", (sets,)),
        "omop_unmapped_percent": ("uint8", (len(HISTORY_DOMAINS),)),
        "omop_names": ("uint8", (len(measurements_of(question)), NAME_BYTES)),
        "omop_measurements": ("int64", (OFFERED_MEASUREMENTS * describes, 2)),
    }


def check(summary: Message) -> None:
    layout.check_range(summary, "omop_versions", ord(" "), ord("~"))
    layout.check_range(summary, "omop_names", ord(" "), ord("~"))
    layout.check_range(summary, "omop_recorded_sets", 0, 1)
    layout.check_range(summary, "omop_unmapped_percent", 0, 100)
    layout.check_range(summary, "omop_measurements", 0, columns.LARGEST_ID)


def read_provenance(question: Question, summary: Message) -> SiteProvenance:
    arrays = summary.arrays
    vocabulary, release = (each.tobytes().decode().strip() for each in arrays["omop_versions"])
    sets = sorted(question.concepts or ())
    names = (each.tobytes().decode().strip() for each in arrays["omop_names"])
    return SiteProvenance(
        vocabulary,
        release,
        dict(zip(sets, arrays["omop_set_hashes"].tolist(), strict=True)),
        {name for name, is_recorded in zip(sets, arrays["omop_recorded_sets"], strict=True) if is_recorded},
        dict(zip(HISTORY_DOMAINS, arrays["omop_unmapped_percent"].tolist(), strict=True)),
        {column: name for column, name in zip(measurements_of(question), names, strict=True) if name},
    )


def measurements_of(question: Question) -> list[str]:
    return [name for name in question.covariates if columns.measured(name)]


def offered(summary: Message) -> list[str]:
    """The columns that a Profile summary describes after the covariates. Concept 0 is padding."""
    return [columns.measurement(*pair) for pair in summary.arrays["omop_measurements"].tolist()]


def padding(count: int) -> list[str]:
    return [columns.measurement(0, unit) for unit in range(count)]


def with_measurements(question: Question, measurements: list[str]) -> Question:
    return replace(question, covariates=(*question.covariates, *measurements))


def with_room_for_measurements(question: Question) -> Question:
    """A question with as many columns as a Profile summary describes."""
    return with_measurements(question, padding(OFFERED_MEASUREMENTS)) if question.is_omop else question


def stated(summary: Message) -> dict[str, NDArray[Any]]:
    return {name: array for name, array in summary.arrays.items() if name.startswith("omop_")}


def without_measurements(question: Question) -> Question:
    """The question as a hospital approves it, whichever measurements the planner then adds."""
    if not question.is_omop:
        return question
    kept = (name for name in question.covariates if name in question.modifiers or not columns.measured(name))
    return replace(question, covariates=tuple(kept))
