"""The criteria with which a chain begins."""

from collections.abc import Iterator

from msgspec.structs import replace

from fedeffect.study.omop.criteria.base import Criterion, Naming, Read, Reads, Scope, Table, bounded, whole
from fedeffect.study.omop.domains import DOMAINS, TABLES, Domain

_NEXT_DAY = "day + 1"
_LAST_DAYS: dict[Table, str] = {
    **dict.fromkeys(("procedure", "measurement", "observation", "death"), _NEXT_DAY),
    **dict.fromkeys(("condition", "device"), f"coalesce(last_day, {_NEXT_DAY})"),
    "drug": f"coalesce(last_day, day + try_cast(supply AS INTEGER)::BIGINT, {_NEXT_DAY})",
}


def domain_of(table: Table | None) -> Domain | None:
    """The one that a hospital's policy must allow."""
    return next((domain for domain in DOMAINS if table in (domain, f"{domain}_era")), None)


def codeset_name(key: str) -> str:
    """Among a design's concept sets. No analyst's name has a dot."""
    return key and f"atlas.{key}"


class Of(Criterion, frozen=True):
    """A named set's episodes."""

    is_source = True
    concepts: str

    def query(self, rows: str, scope: Scope) -> str:
        return whole(f"FROM {scope.episodes(self.concepts)}")

    def words(self, name: Naming) -> str:
        return self.concepts

    def reads(self, named: Reads) -> Iterator[Read]:
        yield from named(self.concepts)


class Deaths(Criterion, frozen=True):
    """Each patient's earliest date of death."""

    is_source = True
    cause: str = ""
    """A named set, among whose concepts any of her records of death must have its cause. Empty for any."""

    def query(self, rows: str, scope: Scope) -> str:
        has_cause = f"bool_or(cause IN (FROM {scope.causes(self.cause)}))" if self.cause else "true"
        return whole(
            f"""SELECT person, min(day) AS day, min(day) AS last_day FROM {scope.records("death", "", False)}
            WHERE day NOTNULL GROUP BY person HAVING {has_cause}"""
        )

    def words(self, name: Naming) -> str:
        return f"death from {self.cause}" if self.cause else "any death"

    def reads(self, named: Reads) -> Iterator[Read]:
        yield Read(concepts="", table="death")
        if self.cause:
            yield from (replace(read, role="neighbour") for read in named(self.cause))


class Records(Criterion, frozen=True):
    """One table's records as ATLAS reads them: under the concepts that are stored, and with its last days."""

    is_source = True
    table: Table
    concepts: str = ""
    sources: str = ""
    """These two name codesets, for a record's concept and its source concept. Empty for any."""

    def query(self, rows: str, scope: Scope) -> str:
        is_by_source = bool(self.sources and not self.concepts)
        records = scope.records(self.table, codeset_name(self.concepts or self.sources), is_by_source)
        has_source = "true"
        if self.concepts and self.sources:
            has_source = f"source IN (FROM {scope.members(codeset_name(self.sources))})"
        dated = whole(f"FROM {records} WHERE day NOTNULL AND {has_source}")
        last_day = bounded(_LAST_DAYS.get(self.table, "last_day"))
        return f"SELECT * REPLACE ({last_day} AS last_day, try_cast(value AS FLOAT) AS value) FROM ({dated})"

    def words(self, name: Naming) -> str:
        table = TABLES[domain] if (domain := domain_of(self.table)) == self.table and domain else self.table
        return f"{self.concepts or 'any record'} in {table}" + f" from {self.sources}" * bool(self.sources)

    def reads(self, named: Reads) -> Iterator[Read]:
        if self.concepts or not self.sources:
            yield Read(concepts=codeset_name(self.concepts), table=self.table)
        if self.sources:
            yield Read(concepts=codeset_name(self.sources), table=self.table, is_by_source=True)
