"""The names that hospitals give to the column of patients' identifiers."""

import re

_PERSON = "patient|pat|pt|person|subject|subj|participant|member|beneficiary|bene|individual"
_PATIENT = "patient|patienten|patiënt|paciente|paziente|pacjenta?|pat|subject|participant"
_NUMBER = "id|nr|nummer|num[eé]ro|code|codigo|código|codice"
_MASKED = "hashed|hash|pseudonym|pseudo|anon|deid|masked|encrypted"
_USUAL = (
    "personid|usubjid|uniquepid|empi|mpi|enrolid|desysortkey",
    "(patient|pat)?mrn(id)?|medicalrecord(number|num|no)|nhs(number|no)|hospitalnumber",
    f"(unique)?({_PERSON})(id|uid|uuid|identifier|key|durablekey|number|num|nbr|no)|id({_PERSON})",
    "patient|person|subject|participant|pid|eid|seqn|id|(record|case|study)id",
    f"({_PATIENT})({_NUMBER})|({_NUMBER})({_PATIENT})|chart(number|no)|personnummer|l[oö]pnr",
)
"""Names without their spaces and punctuation, the surest first."""
_SURE = 3  # of those ranks; the rest may mean something else


def rank(name: str) -> float | None:
    """How surely a folded name means a patient's identifier, from 0, or None if it does not."""
    bare = re.sub(r"[ _.#-]", "", name)
    if (found := _rank(bare)) is not None:
        return found
    if (unmasked := _rank(re.sub(f"^({_MASKED})|({_MASKED})$", "", bare))) is None:
        return None
    # `hashed_patient_id` comes before `record_id`. A person may have several charts, and so several `mrn`.
    return _SURE - 0.5 if unmasked in (0, 2) else len(_USUAL) - 1


def _rank(bare: str) -> int | None:
    return next((at for at, names in enumerate(_USUAL) if re.fullmatch(names, bare)), None)


def is_sure(name: str) -> bool:
    return rank(name) in range(_SURE)


def is_personal(name: str) -> bool:
    """Whether an identifier's name says whose it is. A study's or a case's may cover many patients."""
    return bool(re.search(f"{_PERSON}|{_PATIENT}|mrn|medical|nhs|mpi", name))
