"""The invented concepts and their ancestry. Only sexes, units, visits and the record type have real ids."""

from typing import NamedTuple

import numpy as np

LOCAL_IDS = 2_000_000_001  # OMOP leaves the ids above two billion to local concepts.
FEMALE, MALE, INPATIENT_VISIT, EHR_RECORD = 8532, 8507, 9201, 32817

ORGANS = (
    *("heart", "kidney", "liver", "lung", "stomach", "bowel", "brain", "pancreas", "bladder", "thyroid"),
    *("skin", "eye", "ear", "bone", "joint", "muscle", "nerve", "artery", "vein", "spleen"),
)


def _of_each_organ(*kinds: str) -> tuple[str, ...]:
    return tuple(f"{organ}_{kind}" for kind in kinds for organ in ORGANS)


OUTCOMES = _of_each_organ("failure", "bleeding", "infection", "injury")
NEGATIVE_CONTROLS = _of_each_organ("cyst", "polyp", "scar", "nodule", "calcification")
ENDPOINTS = OUTCOMES + NEGATIVE_CONTROLS

DIABETES_DRUGS = ("alfazide", "bravozide", "carlozide", "deltazide", "echozide", "foxtrozide")
UNTREATED = "untreated"
INDICATIONS = {
    "diabetes": DIABETES_DRUGS,
    "arthritis": ("golfoxib", "hotelofen"),
    "admission": ("indiaparin", UNTREATED),
}
TREATMENTS = tuple(name for names in INDICATIONS.values() for name in names)
LANDMARK_DAYS = 2

# A patient's history is made of families of codes. Each organ has this many in each domain.
_CHAPTERS = (
    ("Condition", "disorder", 30),
    ("Drug", "medicine", 15),
    ("Procedure", "procedure", 10),
    ("Measurement", "test", 5),
)
FAMILIES_AN_ORGAN = sum(count for _, _, count in _CHAPTERS)
FAMILIES = FAMILIES_AN_ORGAN * len(ORGANS)
FORMS = 8  # A family's id is followed by those of its more exact forms.
DOMAINS = ("Condition", "Drug", "Procedure", "Measurement", "Visit")


class Concept(NamedTuple):
    id: int
    name: str
    domain: str
    ancestors: tuple[int, ...] = ()  # nearest first


class Lab(NamedTuple):
    """A log-normal measurement. Its value in the second unit is `conversion` times that in the first."""

    id: int
    median: float
    spread: float
    units: tuple[int, int]
    conversion: float


INVENTED: list[Concept] = []
REAL = (
    Concept(FEMALE, "FEMALE", "Gender"),
    Concept(MALE, "MALE", "Gender"),
    Concept(INPATIENT_VISIT, "Inpatient Visit", "Visit"),
    Concept(EHR_RECORD, "EHR", "Type Concept"),
    Concept(8840, "milligram per deciliter", "Unit"),
    Concept(8749, "micromole per liter", "Unit"),
    Concept(8753, "millimole per liter", "Unit"),
    Concept(8713, "gram per deciliter", "Unit"),
    Concept(8636, "gram per liter", "Unit"),
)


def _invent(name: str, domain: str, *ancestors: int) -> int:
    concept = Concept(LOCAL_IDS + len(INVENTED), name.replace("_", " ").capitalize(), domain, ancestors)
    INVENTED.append(concept)
    return concept.id


def _family(name: str, domain: str, *ancestors: int) -> int:
    family = _invent(name, domain, *ancestors)
    for form in range(FORMS):
        _invent(f"{name}, form {form + 1}", domain, family, *ancestors)
    return family


def _history_families() -> list[int]:
    families = []
    for organ in ORGANS:
        for domain, noun, count in _CHAPTERS:
            chapter = _invent(f"any {organ} {noun}", domain)
            families += [_family(f"{organ} {noun} {number + 1}", domain, chapter) for number in range(count)]
    return families


TREATMENT_IDS = np.array([0 if name == UNTREATED else _family(name, "Drug") for name in TREATMENTS])
ENDPOINT_IDS = np.array([_family(name, "Condition") for name in ENDPOINTS])
ADVICE_IDS = np.array([_family(f"advice to a patient: {name}", "Procedure") for name in TREATMENTS])
DIZZINESS = _family("dizziness", "Condition")
LABS = (
    Lab(_invent("serum creatinine", "Measurement"), 1.0, 0.3, (8840, 8749), 88.4),
    Lab(_invent("fasting glucose", "Measurement"), 130.0, 0.25, (8840, 8753), 0.0555),
    Lab(_invent("haemoglobin", "Measurement"), 13.0, -0.1, (8713, 8636), 10.0),  # falls with sickness
)
FAMILY_IDS = np.array(_history_families())
