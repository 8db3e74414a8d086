"""Looks over a site's OMOP tables as a whole, through a random sample of its people."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from fedeffect.data.omop import cdm
from fedeffect.data.omop.ancestors import Run, ancestry_of, by_row, in_order
from fedeffect.data.omop.arrays import Whole, is_among
from fedeffect.data.omop.bars import apply_bars, unenforceable
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.fields import fault_of
from fedeffect.data.omop.history import WINDOW_BITS, with_ancestors
from fedeffect.data.omop.manifest import Access
from fedeffect.data.omop.outages import Witnesses, find_outages
from fedeffect.data.omop.pages import NO_DAY
from fedeffect.data.omop.periods import observe
from fedeffect.data.omop.standard import Calendar, calendar_of, describe_people, prepare, records_of
from fedeffect.data.omop.tables import PICKED_ROWS, Among, Tables
from fedeffect.data.sources.source import TableError
from fedeffect.study.omop.domains import CORE_DOMAINS, Domain

SAMPLED_PEOPLE = 50_000
"""A judgement: enough to count a concept that one patient in 1,000 has, and few enough to take seconds."""
COUNTED_PEOPLE, _ONE_IN = 200_000, 40
"""The inventory samples more, and a large site more still, or a loose bound on its users of a rare drug makes
studies wait for it."""

_SAMPLED = Among("person", "SELECT person FROM sampled")
_IN_SAMPLE = f"person IN ({_SAMPLED.query})"
_CHECKED = ("person", "concept", "is_mapped_anew", "day", "last_day", "supply", "value", "unit")
_MANY, _LEAST_IN_A_YEAR = 0.1, 100  # a share, and a number of records; judgements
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


def draw_sample(engine: Engine, tables: Tables, least: int = SAMPLED_PEOPLE) -> Sample:
    """Leaves the tables `people` and `sampled`."""
    engine.put("people", {"person": tables.store.arrays("people")[0]})
    people = tables.store.arrays("people").size
    if not people:
        raise TableError("The table person has no rows.")
    size = max(min(people, least), people // _ONE_IN)
    engine.run(
        f"""CREATE TEMP TABLE sampled AS SELECT person, (row_number() OVER () - 1)::INTEGER AS row
            FROM (FROM people ORDER BY hash(person), person LIMIT {size:d})"""
    )
    return Sample(people, size)


def survey(engine: Engine, tables: Tables, access: Access) -> Survey:
    apply_bars(engine, tables, access)
    sample = draw_sample(engine, tables, COUNTED_PEOPLE)
    return Survey(_inventory(engine, tables, access, sample), unenforceable(engine, tables, access))


def _inventory(engine: Engine, tables: Tables, access: Access, sample: Sample) -> Inventory:
    """The ancestors of a barred concept are left out, since no study could use them."""
    [people] = engine.arrays(f"{_SAMPLED.query} ORDER BY person").values()
    concepts, patients = _count_holders(tables, people, access)
    engine.put("counts", {"concept": concepts[patients > 0], "patients": patients[patients > 0]})
    if access.barred:
        engine.put("barred", {"concept": tables.bars.standard})
        lineage = tables.read(cdm.ANCESTOR, Among("descendant", "FROM barred"))
        engine.run(f"DELETE FROM counts WHERE concept IN (SELECT ancestor FROM {lineage})")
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


def _count_holders(tables: Tables, people: Whole, access: Access) -> tuple[Whole, Whole]:
    """Concepts, with the people who have each or a descendant."""
    [coded] = tables.store.arrays("concepts")
    concepts, ancestry = ancestry_of(tables.store, coded != 0, coded[:0])
    read = [*filter(tables.has_rows, (cdm.EVENTS[domain] for domain in access.domains))]

    def count(own: Whole) -> Whole:
        runs, patients = [], np.zeros(len(concepts), np.int64)
        for table in read:
            [places] = tables.store.arrays(f"{table.name}.places")
            entries = (places << WINDOW_BITS | 1).astype(np.uint32)
            for picks in tables.picks(table, own, coded[places] != 0, needs_days=False):
                starts = picks.owners.searchsorted(np.arange(len(picks.places) + 1, dtype=np.int32))
                runs.append(Run(picks.places, np.diff(starts), entries.take(picks.meanings)))
        for piece in by_row(in_order(runs), range(len(own))):
            patients += np.bincount(
                with_ancestors(*piece, ancestry)[1] >> WINDOW_BITS, minlength=len(patients)
            )
        return patients

    records = sum(page.rows for table in read for page in tables.pages(table))
    groups = 1 + records * len(people) // (tables.store.arrays("people").size * PICKED_ROWS)
    counts = tables.engine.ahead(count, np.array_split(people, groups))
    return concepts, sum(counts, np.zeros(len(concepts), np.int64))


def faults(engine: Engine, tables: Tables, access: Access) -> Iterator[Fault]:
    """What may spoil a study, and what the compiler settles by a rule. The sample must have been drawn."""
    unplaced = prepare(engine, tables, access.domains)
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
        yield from _of_unusable(tables, table, calendar_of(tables, access.domains))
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
    yield from _of_people(engine, tables)
    for domain in access.domains:
        if tables.has(cdm.EVENTS[domain]):
            yield from _of_events(engine, tables, domain)
    for domain in (domain for domain, each in unplaced.items() if each.retired):
        message = (
            "Some records have a retired concept. Load concept_relationship, so that they can be mapped."
        )
        yield Fault(cdm.EVENTS[domain].name, message)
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
        for outage in find_outages(tables, table, witnesses):
            yield Fault(
                table.name,
                f"It has no records {outage.in_words()}, or next to none with a standard concept, though "
                "observation periods go on. A study that reads this table counts nobody as observed then.",
            )


def _of_unusable(tables: Tables, table: cdm.CdmTable, calendar: Calendar) -> Iterator[Fault]:
    """In the whole table, since a record of nobody is in no sample."""
    if not tables.has_rows(table):
        return
    days, records = tables.store.arrays(f"{table.name}.days")
    undated = records[days == NO_DAY].sum()
    misdated = records[calendar.is_undated(days)].sum() - undated
    [people] = tables.store.arrays("people")
    unjoined = records.sum() - sum(rows[is_among(ids, people)].sum() for ids, rows in tables.keys(table))
    if undated:
        yield Fault(table.name, f"Records with no date, which are left out: {undated:,}.")
    if misdated:
        message = f"Records with a date that may stand for unknown, such as 1970-01-01: {misdated:,}."
        yield Fault(table.name, message, False)
    if unjoined:
        yield Fault(table.name, f"Records of nobody in person, which are left out: {unjoined:,}.")


def _of_periods(engine: Engine, tables: Tables, dated: Iterable[cdm.CdmTable]) -> Iterator[Fault]:
    unended = observe(engine, tables, _SAMPLED, dated)
    everyone = tables.read(cdm.PERIOD, fields=["person"])
    [(strangers, unobserved, joined)] = engine.rows(
        f"""SELECT (SELECT count(*) FROM {everyone} ANTI JOIN people USING (person)),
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


def _of_people(engine: Engine, tables: Tables) -> Iterator[Fault]:
    """Leaves the table `persons`, of the sample."""
    describe_people(engine, tables, _SAMPLED)
    [(people, ageless, sexless, undated)] = engine.rows(
        """SELECT count(*), count(*) FILTER (NOT coalesce(born > 1900 AND born < 2900, false)),
            count(*) FILTER (sex IS NULL),
            (SELECT count(*) FROM periods WHERE first_day IS NOT NULL AND is_usual_filler(first_day))
        FROM persons"""
    )
    for table, count, finding in (
        (cdm.PERSON, ageless, "People whose year of birth is blank, or may stand for unknown"),
        (cdm.PERSON, sexless, "People who are neither female nor male, whose sex is read as blank"),
        (cdm.PERIOD, undated, "Periods that start on a date which may stand for unknown"),
    ):
        if count:
            yield Fault(table.name, f"{finding}: {count:,}.", count >= _MANY * people)


def _of_events(engine: Engine, tables: Tables, domain: Domain) -> Iterator[Fault]:
    table = cdm.EVENTS[domain]
    is_open = "coalesce(last_day < day, true)" if "last_day" in table.fields else "false"
    has_supply = "supply > 0" if "supply" in table.fields else "false"
    has_no_unit = "value IS NOT NULL AND coalesce(unit, 0) = 0" if "unit" in table.fields else "false"
    is_unread = f"last_day = {cdm.UNREAD}" if "last_day" in table.fields else "false"
    year = "CASE WHEN NOT is_undated(day) THEN year(DATE '1970-01-01' + day) END"
    rows = records_of(tables, domain, _SAMPLED, fields=_CHECKED)
    engine.run(
        f"""CREATE OR REPLACE TEMP TABLE yearly AS
        SELECT {year} AS year, count(*) AS records, count(*) FILTER (concept = 0) AS unmapped,
            count(*) FILTER (is_mapped_anew) AS remapped,
            count(*) FILTER (concept IN (FROM unplaced)) AS unplaced,
            count(*) FILTER ({year} < born) AS unborn,
            count(*) FILTER ({is_open}) AS unended, count(*) FILTER ({is_open} AND {has_supply}) AS supplied,
            count(*) FILTER ({has_no_unit}) AS unitless, count(*) FILTER ({is_unread}) AS unread,
            list(DISTINCT person) FILTER (day > death + {cdm.DAYS_AFTER_DEATH}) AS dead
        FROM {rows} JOIN persons USING (person)
            LEFT JOIN (SELECT person, min(day) AS death FROM deaths GROUP BY person) USING (person)
        GROUP BY 1;
        DROP TABLE {rows}"""
    )
    [(records, unmapped, remapped, unplaced, unborn, unended, supplied, unitless, unread, posthumous)] = (
        engine.rows(
            "SELECT sum(COLUMNS(* EXCLUDE (year, dead))), list_unique(flatten(list(dead))) FROM yearly"
        )
    )
    if not records:
        yield Fault(table.name, "It has no record of any of these people.", table.name in _CORE_TABLES)
        return
    if unread:
        yield Fault(table.name, f"{fault_of(table, 'last_day')} Until then, no study can read that column.")
    if unmapped:
        [(year, share)] = engine.rows(
            f"""SELECT year, unmapped / records FROM yearly
            ORDER BY year IS NOT NULL AND records >= {_LEAST_IN_A_YEAR} DESC, 2 DESC, 1 LIMIT 1"""
        )
        message = f"{unmapped / records:.1%} of {records:,} records have concept 0, which no study can match."
        is_worse = year and share > 2 * unmapped / records
        yield Fault(table.name, message + f" In {year}, {share:.1%} do." * bool(is_worse), share >= _MANY)
    if posthumous:
        message = f"People with records over {cdm.DAYS_AFTER_DEATH} days after their death: {posthumous:,}."
        yield Fault(table.name, f"{message} Follow-up ends at death, so check those dates.")
    if unended and domain == "drug":
        message = f"Exposures with no usable end date: {unended:,}. Of those, {supplied:,} last for their"
        yield Fault(table.name, f"{message} days' supply, and the rest for one day.", False)
    for count, finding, may_be_serious in (
        (remapped, "Records that the vocabulary maps from a retired or a source concept", False),
        (unplaced, "Records whose concept is not standard, and maps to none", True),
        (unborn, "Records from before the year of birth", True),
        (unended * (domain == "visit"), "Visits with no usable end date, which last for one day", True),
        (unitless, "Values with no unit, which are never pooled with others", False),
    ):
        if count:
            yield Fault(table.name, f"{finding}: {count:,}.", may_be_serious and count >= _MANY * records)
