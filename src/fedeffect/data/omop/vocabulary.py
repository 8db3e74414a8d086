"""Resolves a design's concept sets in a site's own vocabulary.

It leaves two tables: `members (place, concept)`, by each set's place in the design, and `barred (concept)`.
"""

from collections.abc import Collection, Iterable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.data.omop import cdm
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.manifest import Access, Problem
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.events import DOMAINS, Domain
from fedeffect.study.omop.sections import ConceptSet


@dataclass(frozen=True)
class Resolved:
    members: dict[str, NDArray[np.int64]]
    """The concepts of each set that can be used, in rising order."""
    domains: dict[str, set[Domain]]
    """The tables in which each set's records can be."""
    problems: dict[str, Problem]

    def domains_of(self, names: Iterable[str]) -> list[Domain]:
        return sorted({domain for name in names for domain in self.domains.get(name, ())})


def resolve(engine: Engine, tables: Tables, design: Design, access: Access) -> Resolved:
    _expand(engine, tables, list(design.concepts.values()), access)
    among = Among("concept", "SELECT concept FROM members UNION SELECT id FROM listed")
    engine.run(
        f"""CREATE TEMP TABLE described AS SELECT concept, lower(domain) AS domain, standard
        FROM {tables.read(cdm.CONCEPT, among)} WHERE concept IN ({among.query})"""
    )
    described = engine.rows(
        "SELECT concept, domain, standard FROM described WHERE concept IN (SELECT id FROM listed)"
    )
    domain_of = {concept: domain for concept, domain, _ in described}
    known = {*domain_of, *(concept for (concept,) in engine.rows("SELECT DISTINCT ancestor FROM lineage"))}
    results = [result for each in design.concepts.values() for result in each.results]
    if results:
        known.update(names_of(engine, tables, results))
    barred = {concept for (concept,) in engine.rows("FROM barred")}
    retired = {concept for concept, _, standard in described if standard is None}
    retired = retired if tables.has(cdm.CONCEPT, "standard") else set()
    members = engine.rows(
        """SELECT place, list(DISTINCT concept ORDER BY concept), list(DISTINCT domain),
            bool_or(concept IN (FROM barred))
        FROM members LEFT JOIN described USING (concept) GROUP BY place"""
    )
    by_place = {place: rest for place, *rest in members}
    present = [domain for domain in access.domains if tables.has(cdm.EVENTS[domain])]
    resolved = Resolved({}, {}, {})
    settings_first = sorted(enumerate(design.concepts.items()), key=lambda each: bool(each[1][1].during))
    for place, (name, concepts) in settings_first:
        ids, domains, is_barred = by_place.get(place, ([], [], False))
        included = concepts.included
        needed = set(DOMAINS).intersection(map(domain_of.get, included))
        listed = (*included, *concepts.results)
        missing = [concept for concept in listed if concept not in known and tables.has(cdm.CONCEPT)]
        fault = _fault(missing, retired.intersection(included), needed.difference(present))
        if included and not ids:
            fault = fault or "it excludes every concept that it includes."
        fault = fault or _unrecorded(tables, concepts, needed, resolved)
        if is_barred or barred.intersection(concepts.results) or not needed <= {*access.domains}:
            reason = f"The site's policy does not allow the concept set {name!r}."
            resolved.problems[name] = Problem(reason, is_denied=True)
        elif concepts.during in resolved.problems:
            resolved.problems[name] = resolved.problems[concepts.during]
        elif fault:
            resolved.problems[name] = Problem(f"The concept set {name!r} cannot be used here: {fault}")
        else:
            resolved.members[name] = np.array(ids, np.int64)
            is_placed = {*domains} <= {*DOMAINS}
            resolved.domains[name] = {each for each in present if each in domains or not is_placed}
    unusable = [place for place, name in enumerate(design.concepts) if name in resolved.problems]
    engine.run("DELETE FROM members WHERE list_contains($places::BIGINT[], place)", places=unusable)
    return resolved


def _fault(missing: list[int], retired: set[int], lacking: Collection[Domain]) -> str | None:
    if missing:
        return f"the site's vocabulary has no concept {missing[0]}. Check that id."
    if retired:
        return (
            f"{min(retired)} is not a standard concept in the site's vocabulary. Use the one that it maps to."
        )
    if lacking:
        return f"the site has no table {cdm.EVENTS[min(lacking)].name}."
    return None


def _unrecorded(tables: Tables, concepts: ConceptSet, needed: set[Domain], resolved: Resolved) -> str | None:
    """What the set asks of a record that the site's tables cannot tell."""
    if concepts.death and not tables.has_rows(cdm.DEATH):
        return "the site's table death is absent or empty."
    for table in (cdm.EVENTS[domain] for domain in sorted(needed)):
        if concepts.results and "result" in table.fields and not tables.has(table, "result"):
            return f"the site's table {table.name} has no column {table.fields['result'].column}."
    if concepts.during in resolved.domains:
        settings = (cdm.EVENTS[domain] for domain in resolved.domains[concepts.during])
        if not any(map(tables.has_rows, settings)):
            return f"the site's table for {concepts.during!r} is empty."
    return None


def _expand(engine: Engine, tables: Tables, sets: list[ConceptSet], access: Access) -> None:
    """The barred concepts are resolved as a set at the place -1."""
    listed = []
    for place, concepts in enumerate([ConceptSet(include=access.barred), *sets], -1):
        listed += [(place, concept, False, True) for concept in concepts.include]
        listed += [(place, concept, False, False) for concept in concepts.include_only]
        listed += [(place, concept, True, True) for concept in concepts.exclude]
        listed += [(place, concept, True, False) for concept in concepts.exclude_only]
    engine.put(
        "listed", dict(zip(("place", "id", "is_excluded", "descends"), np.array(listed).T, strict=True))
    )
    among = Among("ancestor", "SELECT id FROM listed")
    engine.run(
        f"""CREATE TEMP TABLE lineage AS FROM {tables.read(cdm.ANCESTOR, among)}
            WHERE ancestor IN ({among.query});
        CREATE TEMP TABLE members AS SELECT place, concept FROM (
            SELECT place, id AS concept, is_excluded FROM listed
            UNION ALL
            SELECT place, descendant, is_excluded FROM listed JOIN lineage ON ancestor = id WHERE descends = 1
        ) WHERE concept <> 0 GROUP BY place, concept HAVING max(is_excluded) = 0;
        CREATE TEMP TABLE barred AS SELECT concept FROM members WHERE place = -1;
        DELETE FROM members WHERE place = -1"""
    )


def versions(engine: Engine, tables: Tables) -> tuple[str, str]:
    """The vocabulary's version and the data's, as far as the tables state them."""
    (stated,) = engine.rows(f"SELECT max(version) FROM {tables.read(cdm.VOCABULARY)} WHERE id = 'None'")[0]
    model, released, noted = engine.rows(
        f"SELECT max(model), max(released[:10]), max(vocabulary) FROM {tables.read(cdm.CDM_SOURCE)}"
    )[0]
    return stated or noted or "", ", ".join(filter(None, (model and f"CDM {model}", released)))


def names_of(engine: Engine, tables: Tables, concepts: list[int]) -> dict[int, str]:
    """For those that the vocabulary has. A name may be empty."""
    engine.put("asked", {"concept": concepts})
    among = Among("concept", "SELECT concept FROM asked")
    described = tables.read(cdm.CONCEPT, among)
    found = engine.rows(
        f"SELECT concept, coalesce(name, '') FROM {described} WHERE concept IN ({among.query})"
    )
    engine.run("DROP TABLE asked")
    return dict(found)
