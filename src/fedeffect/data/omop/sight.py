"""Whether a site can see all that a concept set asks. What it cannot see is never taken for a no."""

from collections.abc import Collection
from dataclasses import dataclass

from fedeffect.data.omop import cdm
from fedeffect.data.omop.tables import Tables
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.events import DOMAINS, Domain
from fedeffect.study.omop.sections import ConceptSet

_FEW = 0.05  # of a set's concepts; a judgement


@dataclass(frozen=True)
class Sight:
    tables: Tables
    filled: list[Domain]  # the allowed domains whose tables have rows
    allowed: tuple[Domain, ...]
    domain_of: dict[int, str | None]  # each of the design's ids
    unknown: set[int]  # of the design's ids
    retired: set[int]
    has_ancestry: bool


def unlisted_domains(sight: Sight, concepts: ConceptSet, domains: list[str | None]) -> set[Domain]:
    """Those that a set reaches only through descendants. `domains` has that of each member."""
    listed = {sight.domain_of.get(concept) for concept in concepts.included}
    return {domain for domain in DOMAINS if domain in domains and domain not in listed}


def needed_domains(sight: Sight, concepts: ConceptSet, domains: list[str | None]) -> set[Domain]:
    """Those without which the site declines the set at once. Other sites' records say if it needs the rest.

    A table that is not allowed may hold the set's records, and the site may not look.
    """
    unlisted = unlisted_domains(sight, concepts, domains)

    def is_spare(domain: Domain) -> bool:
        is_closed = domain not in sight.allowed and sight.tables.has(cdm.EVENTS[domain])
        are_few = domain in unlisted and domains.count(domain) <= _FEW * len(domains)
        return are_few and domain not in sight.filled and not is_closed

    return {domain for domain in DOMAINS if domain in domains and not is_spare(domain)}


def fault_of_ids(sight: Sight, concepts: ConceptSet, members: Collection[int]) -> str | None:
    for concept in concepts.listed:
        if concept in sight.unknown:
            return f"the site's vocabulary has no concept {concept}. Check that id."
    if retired := sight.retired.intersection((*concepts.included, *concepts.exclude)):
        return (
            f"{min(retired)} is not a standard concept in the site's vocabulary. Use the one that it maps to."
        )
    if (concepts.include or concepts.exclude) and not sight.has_ancestry:
        return (
            "the site's table concept_ancestor is absent or empty, so it cannot find descendants. The "
            "hospital must load it, or else list every concept under `include_only`."
        )
    return "it excludes every concept that it includes." if concepts.included and not members else None


def fault_of_tables(sight: Sight, design: Design, name: str, needed: set[Domain]) -> str | None:
    """What the set asks that the site's tables cannot tell."""
    tables, concepts = sight.tables, design.concepts[name]
    if concepts.death and not tables.has_rows(cdm.DEATH):
        return "the site's table death is absent or empty."
    is_valued = any(each.concepts == name and each.take == "latest" for each in design.lookbacks.values())
    for domain in sorted(needed):
        table = cdm.EVENTS[domain]
        if not tables.has(table):
            return f"the site has no table {table.name}, where some of its concepts belong."
        if domain not in sight.filled and name not in design.outcomes:  # for which it is a `Doubt`
            return f"the site's table for {name!r} is empty. Some of its concepts belong in {table.name}."
        if concepts.results and "result" in table.fields and not tables.has(table, "result"):
            return f"the site's table {table.name} has no column {table.fields['result'].column}."
        for field in (field for field in table.fields if tables.has_in_part(table, field)):
            is_read = {"result": concepts.results, "value": is_valued, "unit": is_valued}
            if is_read.get(field, not table.fields[field].is_extra and name in design.lasting):
                return f"a part of the site's table {table.name} has no column {table.fields[field].column}."
    return None
