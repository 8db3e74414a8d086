"""The names that hospitals give to the column of patients' identifiers."""

import re

_PERSON = "patient|pat|pt|person|subject|subj|participant|member|beneficiary|bene|individual"
_USUAL = (
    "personid|usubjid|uniquepid|empi|mpi|enrolid|desysortkey",
    "(patient|pat)?mrn(id)?|medicalrecord(number|num|no)|nhs(number|no)|hospitalnumber",
    f"(unique)?({_PERSON})(id|uid|uuid|identifier|key|durablekey|number|num|nbr|no)|id({_PERSON})",
    "patient|person|subject|participant|pid|eid|seqn|id|(record|case|study)id",
)
"""Names without their spaces and punctuation, the surest first. The last may mean something else."""


def rank(name: str) -> int | None:
    """How surely a folded name means a patient's identifier, from 0, or None if it does not."""
    bare = re.sub(r"[ _.#-]", "", name)
    return next((at for at, names in enumerate(_USUAL) if re.fullmatch(names, bare)), None)


def is_sure(name: str) -> bool:
    return rank(name) not in (None, len(_USUAL) - 1)
