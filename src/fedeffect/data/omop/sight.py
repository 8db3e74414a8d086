"""Whether a site can see all that a concept set asks. What it cannot see is never taken for a no."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass

from fedeffect.data.omop import cdm
from fedeffect.data.omop.codesets import cdm_table, lacking_column
from fedeffect.data.omop.tables import Tables
from fedeffect.study.omop.criteria.base import Read
from fedeffect.study.omop.criteria.sources import domain_of
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.domains import DOMAINS, Domain
from fedeffect.study.omop.sets import ConceptSet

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
    barred_domains: set[str | None]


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
    if concepts.cause and not tables.has_throughout(cdm.DEATH, "cause"):
        return "the site's table death, or a part of it, has no column cause_concept_id."
    if concepts.discharged_to and needed - {"visit"}:
        return "it has `discharged_to`, but some of its concepts are not visits."
    if concepts.discharged_to and not tables.has_throughout(cdm.EVENTS["visit"], *cdm.DESTINATIONS):
        return "the site's table visit_occurrence, or a part of it, has no column discharged_to_concept_id."
    definitions = design.definitions
    fields = {field for read in definitions.readers[name] for field in read.fields}
    latest = (each.concepts for each in design.lookbacks.values() if each.take == "latest")
    is_valued, is_ranked = "value" in fields or name in definitions.with_origins(latest), "position" in fields
    if is_valued and needed and needed <= {"condition", "drug", "visit"}:
        return "the study asks for its values, but none of its concepts is a measurement or an observation."
    if is_ranked and needed and needed.isdisjoint(("condition", "observation")):
        return "the study asks for its `position`, but none of its concepts is a condition."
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
            is_read |= {"status": is_ranked, "type": is_ranked}
            if is_read.get(field, not table.fields[field].is_extra and name in design.lasting):
                return f"a part of the site's table {table.name} has no column {table.fields[field].column}."
    return None


Held = Mapping[str, Collection[str | None]]
"""The domain of each of a codeset's members."""


def domain_held(read: Read, held: Held) -> Domain | None:
    """That of the table which an ATLAS definition reads, unless none of the concepts belongs there."""
    domain = domain_of(read.table)
    return domain if not read.concepts or {domain, None}.intersection(held[read.concepts]) else None


def is_sought(read: Read, barred: Collection[int], eras: Collection[tuple[str, str]], sight: Sight) -> bool:
    """Whether it asks for a barred concept that is not among its codeset's members.

    `eras` are the tables and codesets whose eras may rest on barred records.
    """
    if (read.table, read.concepts) in eras:
        return True
    reads_all = (
        not read.concepts and (domain := domain_of(read.table)) and {domain, None} & sight.barred_domains
    )
    return bool(reads_all) or any(each in barred for each in read.ids)


def fault_of_stored(sight: Sight, design: Design, reads: Collection[Read], held: Held) -> str | None:
    """What an ATLAS definition asks that the site's tables cannot tell."""
    tables, origins = sight.tables, [read for read in reads if read.role == "origin"]
    codesets = [design.definitions.codesets[read.concepts] for read in reads if read.concepts]
    if origins and all(read.concepts and not held[read.concepts] for read in origins):
        return "the site's vocabulary has none of the concepts with which it begins."
    if any(each.mapped.ids for each in codesets) and not tables.has_rows(cdm.RELATIONSHIP):
        return "the site's table concept_relationship is absent or empty, so it cannot find mapped concepts."
    if any(each.include or each.exclude for each in codesets) and not sight.has_ancestry:
        return "the site's table concept_ancestor is absent or empty, so it cannot find descendants."
    for read in reads:
        assert read.table
        table = cdm_table(read.table)
        if (domain_of(read.table) and not domain_held(read, held)) or (read.role, table) == (
            "exit",
            cdm.DEATH,
        ):
            continue
        if not tables.has_rows(table):
            return f"the site's table {table.name} is absent or empty."
        if column := lacking_column(tables, read):
            return f"the site's column {column} is absent or cannot be read."
    return None
