"""Resolves a design's concept sets in a site's own vocabulary.

It leaves the tables `members (place, concept)` and `excluded (place, concept)`, by each set's place in the
design, and `arms (concept)`, which has those that are left out of the history.
"""

from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedeffect.data.omop import cdm
from fedeffect.data.omop.bars import apply_bars, unenforceable
from fedeffect.data.omop.census import DEATHS, Tally, take_census
from fedeffect.data.omop.codesets import expand_codesets
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.manifest import Access, Problem, Unusable
from fedeffect.data.omop.sight import (
    Sight,
    domain_held,
    fault_of_ids,
    fault_of_stored,
    fault_of_tables,
    is_sought,
    needed_domains,
    unlisted_domains,
)
from fedeffect.data.omop.standard import Unplaced, maps_to, prepare
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.data.sources.source import Unreadable
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.study.omop.criteria.sources import codeset_name, domain_of
from fedeffect.study.omop.definitions import is_helper
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.domains import Domain
from fedeffect.study.omop.sections import FIRST_LOCAL_ID, folded
from fedeffect.study.omop.sets import Concepts, ConceptSet

_UNENFORCEABLE = (
    "The site cannot apply its policy, which bars a concept whose descendants its vocabulary does not give. "
    "`fedeffect site check` at the hospital says which."
)


@dataclass(frozen=True)
class Resolved:
    members: dict[str, NDArray[np.int64]]
    """The concepts of each set that can be used, in rising order."""
    domains: dict[str, set[Domain]]
    """Those of each set's concepts, and any other that holds its records, as after a change of vocabulary."""
    tallies: dict[str, Tally]
    deaths: Tally
    problems: dict[str, Problem]
    unfilled: dict[str, Domain]
    """For some outcomes, a domain of their concepts whose table has no rows."""
    unlisted: dict[str, set[Domain]]
    """Those that each set reaches only through descendants."""
    filled: list[Domain]
    unplaced: dict[Domain, Unplaced]
    local_names: dict[str, str]
    """What the site calls the local ids that each set lists, unless the set says what they must be called."""
    hashes: dict[str, int]
    """Of all that each named set stands for here."""
    destinations: dict[str, list[int]]
    """For each set that has `discharged_to`, those concepts and their descendants."""

    def domains_of(self, names: Iterable[str]) -> list[Domain]:
        return sorted({domain for name in names for domain in self.domains.get(name, ())})


def resolve(engine: Engine, tables: Tables, design: Design, access: Access) -> Resolved:
    """Raises `Unusable` if the policy cannot be applied, or a set that decides the cohort cannot be used."""
    if unenforceable(engine, tables, access):
        raise Unusable(Problem(_UNENFORCEABLE, is_denied=True))
    apply_bars(engine, tables, access)
    definitions = design.definitions
    places = {name: place for place, name in enumerate(design.concepts)}
    listing = [
        ConceptSet() if name in definitions.codesets else each for name, each in design.concepts.items()
    ]
    _expand(engine, tables, listing)
    unmapped = _add_codesets(engine, tables, design, places)
    _add_derived(engine, design, places)
    engine.run(
        "CREATE TEMP TABLE arms AS SELECT concept FROM members WHERE list_contains($places::BIGINT[], place)",
        places=design.places(design.unadjusted),
    )
    sight = _look(engine, tables, design, access)
    barred, eras = {*tables.bars.concepts.tolist()}, _barred_eras(engine, tables, design, sight, places)
    expanded = engine.rows(
        """SELECT place, list(DISTINCT concept ORDER BY concept), list(domain)
        FROM members LEFT JOIN described USING (concept) GROUP BY place"""
    )
    by_place = {place: rest for place, *rest in expanded}
    reached: dict[str, Sequence[Any]] = {
        name: by_place.get(place, ([], [])) for name, place in places.items()
    }
    members, unlisted = {}, {}
    placed: dict[str, set[Domain]] = {}
    local = _local_names(engine, tables, design)
    destinations = _destinations(engine, tables, design)
    problems: dict[str, Problem] = {}
    for name in definitions.ordered:
        concepts, (ids, domains) = design.concepts[name], reached[name]
        is_barred = not barred.isdisjoint((*ids, *concepts.results, *destinations.get(name, ())))
        reads, operands = definitions.reads(name), sorted(definitions.with_operands([name]) - {name})
        stored = [read for read in reads if read.table] if concepts.cohort else []
        if name in definitions.codesets:
            needed, fault = set(), None
            is_barred = is_barred or bool(access.barred and places[name] in unmapped)
        elif concepts.is_derived:
            needed = {
                domain
                for each in definitions.with_origins([name]) - {name}
                for domain in placed.get(each, ())
            }
            held_in = {each: reached[each][1] for each in operands}
            needed |= {
                each for read in stored if read.role == "origin" and (each := domain_held(read, held_in))
            }
            fault = fault_of_tables(sight, design, name, set()) or fault_of_stored(
                sight, design, stored, held_in
            )
            is_barred = is_barred or any(is_sought(read, barred, eras, sight) for read in stored)
        else:
            needed = needed_domains(sight, concepts, domains)
            fault = fault_of_ids(sight, concepts, ids) or fault_of_tables(sight, design, name, needed)
        if concepts.names and not {*map(folded, local[name])} <= {*map(folded, concepts.names)}:
            fault = fault or "it lists a local concept id, whose name here is not among the set's `names`."
        denied = f"The site's policy does not allow the concept set {name!r}."
        opened = needed.union(filter(None, (domain_of(read.table) for read in stored)))
        if is_barred:
            problems[name] = Problem(denied, is_denied=True)
        elif closed := opened.difference(access.domains):
            problems[name] = Problem(f"{denied} It has concepts of the domain {min(closed)}.", is_denied=True)
        elif faulty := [each for each in operands if each in problems]:
            other = max(faulty, key=lambda each: problems[each].is_denied)
            reason = problems[other].reason.replace(repr(other), repr(name if is_helper(other) else other))
            problems[name] = Problem(reason, problems[other].is_denied)
        elif fault:
            problems[name] = Problem(f"The concept set {name!r} cannot be used here: {fault}")
        else:
            members[name] = np.array(ids, np.int64)
            placed[name] = needed
            is_listed = concepts.included and name not in definitions.codesets
            unlisted[name] = unlisted_domains(sight, concepts, domains) if is_listed else set()
            unlisted[name].update(*(unlisted[each] for each in operands if is_helper(each)))
    for name in (*design.arms, design.outcomes[0], *design.censoring):
        if name in problems:
            raise Unusable(problems[name])
    engine.run(
        "DELETE FROM members WHERE list_contains($places::BIGINT[], place)", places=design.places(problems)
    )
    unplaced = prepare(engine, tables, access.domains)
    census = take_census(tables, {places[name]: ids for name, ids in members.items()}, sight.filled)
    tallies = {name: census[places[name]] for name in members}
    held = {name: placed[name].union(tallies[name].domains) for name in members}
    unfilled = {
        name: min(lacking)
        for name in design.outcomes
        if (lacking := placed.get(name, set()).difference(sight.filled))
    }
    named = {}
    for name in (name for name in design.named if name in members):
        parts = sorted(each for each in definitions.with_operands([name]) if each == name or is_helper(each))
        if names := [each for part in parts if not design.concepts[part].names for each in local[part]]:
            named[name] = "; ".join(names)
    unlisted = {name: set() if is_helper(name) else each for name, each in unlisted.items()}
    return Resolved(
        members,
        held,
        tallies,
        census[DEATHS],
        problems,
        unfilled,
        unlisted,
        sight.filled,
        unplaced,
        named,
        _hashes(design, members),
        destinations,
    )


def _barred_eras(
    engine: Engine, tables: Tables, design: Design, sight: Sight, places: Mapping[str, int]
) -> set[tuple[str, str]]:
    """Each table of eras, with each codeset whose eras there may rest on barred records.

    An era has no source code, type or status, and a drug's stands for all of its products.
    """
    found: set[tuple[str, str]] = set()
    for domain in cdm.ERAS if tables.bars.listed else ():
        table, readers = f"{domain}_era", design.definitions.readers
        names = {name for name, reads in readers.items() for read in reads if read.table == table}
        if sight.barred_domains & {"type concept", f"{domain} status"}:
            found.update((table, name) for name in names)
        elif names := names - {""}:
            members = f"FROM members WHERE place IN ({', '.join(map(str, design.places(names)))})"
            if domain == "drug":
                lineage = tables.read(cdm.ANCESTOR, Among("ancestor", f"SELECT concept {members}"))
                members = f"SELECT place, descendant FROM ({members}) JOIN {lineage} ON ancestor = concept"
            own, concepts = engine.arrays(members).values()
            _, stored, source, meant, _ = tables.meanings(cdm.EVENTS[domain])
            barred = np.append(tables.bars.concepts, meant[tables.bars.take_out(stored, source, meant)])
            hit = {*own[np.isin(concepts, barred)].tolist()}
            found.update((table, name) for name in names if places[name] in hit)
    return found


def _destinations(engine: Engine, tables: Tables, design: Design) -> dict[str, list[int]]:
    found = {}
    for name, each in design.concepts.items():
        if ids := [*each.discharged_to]:
            lineage = tables.read(cdm.ANCESTOR, Among("ancestor", f"SELECT unnest({ids})"))
            found[name] = sorted({*ids, *engine.arrays(f"FROM {lineage}")["descendant"].tolist()})
    return found


def _hashes(design: Design, members: Mapping[str, NDArray[np.int64]]) -> dict[str, int]:
    """Sets with one hash share their noise, so it covers all that decides their episodes, and no name.

    It is never 0, which stands for a set that cannot be used.
    """
    found: dict[str, str] = {}
    for name in filter(members.__contains__, design.definitions.ordered):
        concepts = design.concepts[name]
        rules = replace(concepts, names=(), **dict.fromkeys(Concepts.__struct_fields__, ()))
        rules = replace(rules.with_names(lambda each: found.get(each, "")), next=concepts.next and "event")
        parts = [members[name].tobytes(), *[canonical_json(rules)] * (rules != ConceptSet())]
        if concepts.cohort:
            parts += [members[codeset_name(key)].tobytes() for key in sorted(concepts.cohort.codesets)]
        found[name] = sha256(b"|".join(parts))
    return {name: int(found[name][:14], 16) + 1 for name in design.named if name in found}


def _add_codesets(engine: Engine, tables: Tables, design: Design, places: Mapping[str, int]) -> set[int]:
    """A codeset's members take in what its concepts map to, so that no source code passes a bar or a budget.

    Gives the places of those for which the site cannot tell that.
    """
    codesets = {places[name]: each for name, each in design.definitions.codesets.items()}
    expand_codesets(engine, tables, codesets)
    if not codesets:
        return set()
    described = tables.read(
        cdm.CONCEPT, Among("concept", "SELECT concept FROM codesets"), fields=["concept", "standard"]
    )
    engine.run(
        f"""INSERT INTO members FROM codesets WHERE concept <> 0;
        CREATE TEMP TABLE nonstandard AS FROM codesets
            ANTI JOIN (FROM {described} WHERE standard NOTNULL) USING (concept)"""
    )
    found = {place for (place,) in engine.rows("SELECT DISTINCT place FROM nonstandard")}
    if not (found and tables.has_rows(cdm.RELATIONSHIP)):
        return found
    engine.run(
        f"""INSERT INTO members SELECT place, standard FROM nonstandard
        JOIN {maps_to(tables, "SELECT concept FROM nonstandard")} USING (concept) EXCEPT FROM members"""
    )
    return set()


def _add_derived(engine: Engine, design: Design, places: Mapping[str, int]) -> None:
    """The members of a set with no records of its own are those of its origins."""
    derived = (name for name, each in design.concepts.items() if each.is_derived)
    if pairs := [
        (places[name], places[each]) for name in derived for each in design.definitions.with_origins([name])
    ]:
        engine.put("origins", dict(zip(("derived", "place"), np.array(pairs).T, strict=True)))
        engine.run(
            "INSERT INTO members SELECT DISTINCT derived, concept FROM origins JOIN members USING (place)"
        )


def _local_names(engine: Engine, tables: Tables, design: Design) -> dict[str, list[str]]:
    """Of the ids that each set lists, and that each hospital may give to what it likes."""
    listed = {
        name: sorted({concept for concept in each.listed if concept >= FIRST_LOCAL_ID})
        for name, each in design.concepts.items()
    }
    ids = [concept for each in listed.values() for concept in each]
    names = names_of(engine, tables, ids) if ids else {}
    return {name: [names[concept] for concept in each if names.get(concept)] for name, each in listed.items()}


def _look(engine: Engine, tables: Tables, design: Design, access: Access) -> Sight:
    engine.put("barred", {"concept": tables.bars.standard})
    among = Among("concept", "SELECT concept FROM members UNION SELECT id FROM listed UNION FROM barred")
    engine.run(
        f"""CREATE TEMP TABLE described AS SELECT concept, lower(domain) AS domain, standard
        FROM {tables.read(cdm.CONCEPT, among, fields=["concept", "domain", "standard"])}"""
    )
    unknown, retired = (
        {concept for (concept,) in engine.rows(f"SELECT id FROM listed {others}")}
        for others in (
            "EXCEPT SELECT concept FROM described EXCEPT SELECT ancestor FROM lineage",
            "INTERSECT SELECT concept FROM described WHERE standard IS NULL",
        )
    )
    if results := [
        result for each in design.concepts.values() for result in (*each.results, *each.discharged_to)
    ]:
        unknown.update({*results} - names_of(engine, tables, results).keys())
    return Sight(
        tables,
        [domain for domain in access.domains if tables.has_rows(cdm.EVENTS[domain])],
        access.domains,
        dict(engine.rows("SELECT concept, domain FROM described WHERE concept IN (SELECT id FROM listed)")),
        unknown if tables.has(cdm.CONCEPT) else set(),
        retired if tables.has(cdm.CONCEPT, "standard") else set(),
        tables.has_rows(cdm.ANCESTOR),
        {
            each
            for (each,) in engine.rows(
                "SELECT DISTINCT domain FROM barred LEFT JOIN described USING (concept)"
            )
        },
    )


def _expand(engine: Engine, tables: Tables, sets: list[ConceptSet]) -> None:
    listed = []
    for place, concepts in enumerate(sets):
        listed += [(place, concept, False, True) for concept in concepts.include]
        listed += [(place, concept, False, False) for concept in concepts.include_only]
        listed += [(place, concept, True, True) for concept in concepts.exclude]
        listed += [(place, concept, True, False) for concept in concepts.exclude_only]
    engine.put(
        "listed",
        dict(zip(("place", "id", "is_excluded", "descends"), np.reshape(listed, (-1, 4)).T, strict=True)),
    )
    among = Among("ancestor", "SELECT id FROM listed")
    engine.run(
        f"""CREATE TEMP TABLE lineage AS FROM {tables.read(cdm.ANCESTOR, among)}
            WHERE ancestor IN ({among.query});
        CREATE TEMP TABLE expanded AS
            SELECT place, id AS concept, is_excluded FROM listed
            UNION ALL
            SELECT place, descendant, is_excluded FROM listed JOIN lineage ON ancestor = id
            WHERE descends = 1;
        CREATE TEMP VIEW excluded AS SELECT place, concept FROM expanded WHERE is_excluded = 1;
        CREATE TEMP TABLE members AS SELECT place, concept FROM expanded WHERE concept <> 0 EXCEPT
        FROM excluded"""
    )


def versions(engine: Engine, tables: Tables) -> tuple[str, str]:
    """The vocabulary's version and the data's, if their tables can be read. No figure rests on them."""
    stated = model = released = noted = None
    with suppress(Unreadable):
        [(stated,)] = engine.rows(f"SELECT max(version) FROM {tables.read(cdm.VOCABULARY)} WHERE id = 'None'")
    with suppress(Unreadable):
        [(model, released, noted)] = engine.rows(
            f"SELECT max(model), max(released[:10]), max(vocabulary) FROM {tables.read(cdm.CDM_SOURCE)}"
        )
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
