"""The common concepts that a site of OMOP tables registers, so that analysts can find them and so that an
absent site's cohort has a bound."""

import math
from collections.abc import Iterable
from itertools import accumulate
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

from fedeffect.study.omop.design import Design

NAMED_BYTES, UNNAMED_BYTES = 256 << 10, 64 << 10
ROOM_BYTES = NAMED_BYTES + UNNAMED_BYTES
"""The list takes this much as it leaves the site. It names about 4,000 concepts, and lists 12,000 more."""
LONGEST_NAME = 80

_DEVIATIONS = 6  # of the sample's count, so that a bound fails less than once in a hundred million times

Count = Annotated[int, Meta(ge=0, le=2**40)]


class ConceptName(NamedTuple):
    id: int
    name: str
    domain: str


class ConceptCount(Struct, frozen=True, array_like=True):
    id: int
    name: Annotated[str, Meta(max_length=LONGEST_NAME)]
    domain: Annotated[str, Meta(max_length=LONGEST_NAME)]
    patients: Count
    """In the sample, with a record of it or of a descendant. Noise has raised it."""


class Tier(Struct, frozen=True, array_like=True):
    """Concepts for whose names there is no room. Without them, a rare drug would count as the commonest."""

    most_patients: Count
    gaps: tuple[int, ...]
    """From 0 to the lowest id, and from each to the next."""


class ConceptCounts(Struct, frozen=True, kw_only=True):
    concepts: tuple[ConceptCount, ...]
    sampled: Annotated[int, Meta(ge=1, le=2**40)] | None
    """The people in the sample, or None if it is everyone."""
    raised_by: Count
    """The noise's mean."""
    unlisted: Count | None
    """The most patients in the sample with any other concept. None if the policy hides some concepts."""
    unnamed: tuple[Tier, ...] = ()

    def likely_patients(self, concept: ConceptCount, people: int) -> int:
        patients = max(concept.patients - self.raised_by, 0)
        return patients * people // self.sampled if self.sampled else patients

    def most_rows(self, design: Design, people: int) -> int:
        """An upper bound on the patients who have a day 0."""
        definitions = design.definitions
        origins = [read for name in design.openers for read in definitions.origins(name)]
        is_mapped = {name for name, each in definitions.codesets.items() if each.mapped.included}
        if any(read.is_by_source or read.concepts in ("", *is_mapped) for read in origins):
            return people
        ids = {concept for read in origins for concept in design.concepts[read.concepts].included}
        return min(self._most_patients(ids, people), people)

    def _most_patients(self, ids: Iterable[int], people: int) -> int:
        listed = {id: tier.most_patients for tier in self.unnamed for id in accumulate(tier.gaps)}
        listed |= {concept.id: concept.patients for concept in self.concepts}
        patients = 0
        for concept in ids:
            count = listed.get(concept, self.unlisted)
            if count is None:
                return people
            patients += count
        if self.sampled is None:
            return patients
        patients += _DEVIATIONS * (math.isqrt(patients) + _DEVIATIONS)
        return -(-patients * people // self.sampled)
