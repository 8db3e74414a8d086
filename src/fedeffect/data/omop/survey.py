"""Looks over a site's OMOP tables as a whole, through a random sample of its people."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from fedeffect.data.omop import cdm
from fedeffect.data.omop.ancestors import Histories
from fedeffect.data.omop.bars import unenforceable
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.fields import fault_of
from fedeffect.data.omop.history import WINDOW_BITS
from fedeffect.data.omop.manifest import Access
from fedeffect.data.omop.outages import Witnesses, find_outages
from fedeffect.data.omop.periods import observe
from fedeffect.data.omop.standard import prepare, records_of
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.data.sources.source import TableError
from fedeffect.study.omop.events import CORE_DOMAINS

SAMPLED_PEOPLE = 50_000
"""A judgement: enough to count a concept that one patient in 1,000 has, and few enough to take seconds."""
_ONE_IN = 40
"""A large site samples more, or a loose bound on its users of a rare drug makes studies wait for it."""

_SAMPLED = Among("person", "SELECT person FROM sampled")
_IN_SAMPLE = f"person IN ({_SAMPLED.query})"
_PERSON_BYTES = 5120  # about 300 records, before they are compressed
_MANY_UNMAPPED = 0.1  # a judgement
_CORE_TABLES = {cdm.EVENTS[domain].name for domain in CORE_DOMAINS}


class Sample(NamedTuple):
    people: int
    sampled: int


class Counted(NamedTuple):
    id: int
    name: str
    domain: str
    is_ingredient: bool  # or a drug that may be one, where the vocabulary gives no class
    patients: int  # in the sample, with a record of it or of a descendant


class Inventory(NamedTuple):
    sample: Sample
    concepts: list[Counted]
    is_whole: bool  # the policy hides no record


class Survey(NamedTuple):
    inventory: Inventory
    unenforceable: dict[int, str]
    """If the policy has any such bar, the inventory may show what it forbids."""


class Fault(NamedTuple):
    table: str
    message: str
    is_serious: bool = True


def draw_sample(engine: Engine, tables: Tables) -> Sample:
    """Leaves the tables `people` and `sampled`."""
    engine.run(
        f"""CREATE TEMP TABLE people AS SELECT DISTINCT person FROM {tables.read(cdm.PERSON)}
            WHERE person IS NOT NULL"""
    )
    [(people,)] = engine.rows("SELECT count(*) FROM people")
    if not people:
        raise TableError("The table person has no rows.")
    size = max(min(people, SAMPLED_PEOPLE), people // _ONE_IN)
    engine.run(
        f"""CREATE TEMP TABLE sampled AS SELECT person, (row_number() OVER () - 1)::INTEGER AS row
            FROM (FROM people ORDER BY hash(person), person LIMIT {size:d})"""
    )
    return Sample(people, size)


def survey(engine: Engine, tables: Tables, access: Access) -> Survey:
    """It scans each table once."""
    sample = draw_sample(engine, tables)
    prepare(engine, tables, access.domains)
    engine.attach_bulk(sample.sampled * _PERSON_BYTES)
    engine.run(
        """CREATE TABLE bulk.held (row INTEGER, concept BIGINT);
        CREATE TEMP VIEW held AS FROM bulk.held"""
    )
    for domain in access.domains:
        engine.run(
            f"""INSERT INTO bulk.held SELECT row, concept
            FROM {records_of(tables, domain, _SAMPLED)} JOIN sampled USING (person)"""
        )
    return Survey(
        _inventory(engine, tables, access, sample),
        unenforceable(engine, tables, access),
    )


def _inventory(engine: Engine, tables: Tables, access: Access, sample: Sample) -> Inventory:
    """A barred concept is left out, with its descendants and its ancestors, whose counts would show it."""
    engine.put("listed", {"id": access.barred})
    engine.run(
        """CREATE TEMP VIEW covariates AS SELECT row, concept, 1 AS windows FROM held WHERE concept <> 0;
        CREATE TEMP TABLE arms (concept BIGINT)"""
    )
    histories = Histories(engine, tables)
    patients = np.zeros(len(histories.concepts), np.int64)
    for _, entries in histories.batches(sample.sampled):
        patients += np.bincount(entries >> WINDOW_BITS, minlength=len(patients))
    engine.put("counts", {"concept": histories.concepts, "patients": patients})
    if access.barred:
        among = Among("descendant", "SELECT concept FROM seen UNION SELECT id FROM listed")
        engine.run(
            f"""CREATE TEMP TABLE lineage AS SELECT ancestor, descendant
                FROM {tables.read(cdm.ANCESTOR, among)} WHERE descendant IN ({among.query})
                UNION SELECT concept, concept FROM ({among.query});
            DELETE FROM counts WHERE concept IN (SELECT ancestor FROM lineage
                WHERE descendant IN (SELECT descendant FROM lineage WHERE ancestor IN (FROM listed)))"""
        )
    described = tables.read(cdm.CONCEPT, Among("concept", "SELECT concept FROM counts"))
    counted = engine.rows(
        f"""SELECT concept, coalesce(min(name), ''), coalesce(min(domain), ''),
            coalesce(bool_or(kind = 'Ingredient'), bool_or(domain = 'Drug'), false), min(patients)
        FROM counts LEFT JOIN {described} USING (concept)
        GROUP BY concept ORDER BY concept"""
    )
    present = [domain for domain, table in cdm.EVENTS.items() if tables.has(table)]
    is_whole = not access.barred and set(present) <= set(access.domains)
    return Inventory(sample, [Counted(*row) for row in counted], is_whole)


def faults(engine: Engine, tables: Tables, access: Access) -> Iterator[Fault]:
    """What may spoil a study, and what the compiler settles by a rule. The sample must have been drawn."""
    prepare(engine, tables, access.domains)
    missing = {
        cdm.DEATH.name: "Nobody counts as having died.",
        cdm.CONCEPT.name: "A study's concept ids cannot be checked.",
        **{cdm.EVENTS[domain].name: "Studies cannot adjust for it." for domain in CORE_DOMAINS},
    }
    for table in cdm.TABLES:
        if table.name in missing and not tables.has(table):
            yield Fault(table.name, f"There is no such table. {missing[table.name]}")
    if not tables.has_rows(cdm.ANCESTOR):
        yield Fault(cdm.ANCESTOR.name, "It is absent or empty. No concept set with descendants can be used.")
    dated = [cdm.DEATH, *(cdm.EVENTS[domain] for domain in access.domains)]
    yield from _of_periods(engine, tables, dated)
    for table in dated:
        yield from _of_unusable(engine, tables, table)
    engine.run(f"CREATE TEMP TABLE deaths AS FROM {tables.read(cdm.DEATH, _SAMPLED)} WHERE {_IN_SAMPLE}")
    [(conflicts,)] = engine.rows(
        "SELECT count(*) FROM (FROM deaths SELECT 1 GROUP BY person HAVING min(day) < max(day))"
    )
    if conflicts:
        yield Fault(
            cdm.DEATH.name, f"People with several dates of death: {conflicts:,}. The earliest is used."
        )
    [(late,)] = engine.rows(
        """SELECT count(DISTINCT person) FROM deaths JOIN (
            SELECT person, max(last_day) AS last_day FROM observed GROUP BY person
        ) USING (person) WHERE day > last_day"""
    )
    if late:
        yield Fault(
            cdm.DEATH.name, f"Deaths after the last observation period, which no study counts: {late:,}."
        )
    for domain in access.domains:
        if tables.has(cdm.EVENTS[domain]):
            yield from _of_events(engine, tables, cdm.EVENTS[domain])
    yield from _of_outages(engine, tables, dated)


def _of_outages(engine: Engine, tables: Tables, dated: Iterable[cdm.CdmTable]) -> Iterator[Fault]:
    """Those that a study would find if it followed each person for a year from a random day."""
    found = engine.arrays(
        f"""SELECT DISTINCT ON (person) person,
            first_day + (hash(person, first_day) % (last_day - first_day + 1))::INTEGER AS day0,
            least(day0 + 365, last_day) AS last_day
        FROM periods WHERE {_IN_SAMPLE} AND first_day <= last_day ORDER BY person, hash(first_day)"""
    )
    witnesses = Witnesses(*(found[name].astype(np.int64) for name in ("person", "day0", "day0", "last_day")))
    for table in dated:
        for outage in find_outages(engine, tables, table, witnesses, _SAMPLED):
            yield Fault(
                table.name,
                f"It has no records {outage.in_words()}, or next to none, though observation periods go "
                "on. A study that reads this table counts nobody as observed then.",
            )


def _of_unusable(engine: Engine, tables: Tables, table: cdm.CdmTable) -> Iterator[Fault]:
    """In the whole table, since a record of nobody is in no sample."""
    [(undated, misdated, unjoined)] = engine.rows(
        f"""SELECT count(*) - count(day), count(day) FILTER (is_undated(day)),
            count(*) - count(people.person)
        FROM {tables.read(table)} LEFT JOIN people USING (person)"""
    )
    if undated:
        yield Fault(table.name, f"Records with no date, which are left out: {undated:,}.")
    if misdated:
        message = f"Records with a date that may stand for unknown, such as 1970-01-01: {misdated:,}."
        yield Fault(table.name, message, False)
    if unjoined:
        yield Fault(table.name, f"Records of nobody in person, which are left out: {unjoined:,}.")


def _of_periods(engine: Engine, tables: Tables, dated: Iterable[cdm.CdmTable]) -> Iterator[Fault]:
    unended = observe(engine, tables, _SAMPLED, dated)
    [(strangers, unobserved, joined)] = engine.rows(
        f"""SELECT (SELECT count(*) FROM {tables.read(cdm.PERIOD)} ANTI JOIN people USING (person)),
            (SELECT count(*) FROM sampled ANTI JOIN observed USING (person)),
            (SELECT count(*) FROM periods WHERE first_day <= last_day) - (SELECT count(*) FROM observed)"""
    )
    name = cdm.PERIOD.name
    if unended:
        yield Fault(name, f"Periods with no end, which last as long as the records do: {unended:,}.", False)
    if strangers:
        yield Fault(name, f"Rows of people who are not in person, which are left out: {strangers:,}.")
    if unobserved:
        yield Fault(name, f"People with no period, who are in no study: {unobserved:,}.")
    if joined:
        yield Fault(
            name, f"Periods that overlap or touch another, and are merged with it: {joined:,}.", False
        )


def _of_events(engine: Engine, tables: Tables, table: cdm.CdmTable) -> Iterator[Fault]:
    is_open = "coalesce(last_day < day, true)" if "supply" in table.fields else "false"
    has_supply = "supply > 0" if "supply" in table.fields else "false"
    has_no_unit = "value IS NOT NULL AND coalesce(unit, 0) = 0" if "unit" in table.fields else "false"
    is_unread = f"last_day = {cdm.UNREAD}" if "last_day" in table.fields else "false"
    [(records, unmapped, posthumous, open_ended, supplied, unitless, unread)] = engine.rows(
        f"""SELECT count(*), count(*) FILTER (coalesce(concept, 0) = 0),
            count(DISTINCT person) FILTER (day > death + {cdm.DAYS_AFTER_DEATH}), count(*) FILTER ({is_open}),
            count(*) FILTER ({is_open} AND {has_supply}), count(*) FILTER ({has_no_unit}),
            bool_or({is_unread})
        FROM {tables.read(table, _SAMPLED)}
            LEFT JOIN (SELECT person, min(day) AS death FROM deaths GROUP BY person) USING (person)
        WHERE {_IN_SAMPLE}"""
    )
    if not records:
        yield Fault(table.name, "It has no record of any of these people.", table.name in _CORE_TABLES)
    if unread:
        yield Fault(table.name, f"{fault_of(table, 'last_day')} Until then, no study can read that column.")
    if unmapped:
        message = f"{unmapped / records:.1%} of {records:,} records have concept 0, which no study can match."
        yield Fault(table.name, message, unmapped >= _MANY_UNMAPPED * records)
    if posthumous:
        message = f"People with records over {cdm.DAYS_AFTER_DEATH} days after their death: {posthumous:,}."
        yield Fault(table.name, f"{message} Follow-up ends at death, so check those dates.")
    if open_ended:
        message = f"Exposures with no usable end date: {open_ended:,}. Of those, {supplied:,} last for their"
        yield Fault(table.name, f"{message} days' supply, and the rest for one day.", False)
    if unitless:
        message = f"Values with no unit, which are never pooled with others: {unitless:,}."
        yield Fault(table.name, message, False)
