"""Finds concepts by name among those that sites of OMOP tables have registered."""

from collections import Counter
from collections.abc import Mapping

from fedeffect.coordinator.state.records import SiteMembership
from fedeffect.messages.cohort.concept_counts import ConceptCount
from fedeffect.wire.network_api import Concept, Concepts

MOST_FOUND = 50


def search(members: Mapping[str, SiteMembership], words: str) -> Concepts:
    """The commonest concepts whose id, name and domain hold every word."""
    sought = words.casefold().split()
    found: dict[int, ConceptCount] = {}
    patients = Counter[int]()
    sites = Counter[int]()
    for _, member in sorted(members.items()):
        counts = member.concept_counts()
        if counts is None:
            continue
        for concept in counts.concepts:
            text = f"{concept.id} {concept.name} {concept.domain}".casefold()
            if all(word in text for word in sought):
                found.setdefault(concept.id, concept)
                patients[concept.id] += counts.likely_patients(concept, member.rows)
                sites[concept.id] += 1
    concepts = (
        Concept(
            id=id, name=found[id].name, domain=found[id].domain, patients=_rounded(count), sites=sites[id]
        )
        for id, count in patients.most_common(MOST_FOUND)
    )
    return Concepts(concepts=tuple(concepts))


def _rounded(count: int) -> int:
    """To two figures, and at least to tens."""
    return round(count, -max(len(str(count)) - 2, 1))
