"""What every criterion gives. An episode is a person, a first day and a last day.

A chain of criteria begins with a source of episodes, and each later one refines them. Only numbers and fixed
words of a criterion ever reach its query.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import ClassVar, Literal, Protocol, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from fedeffect.study.errors import StudyError
from fedeffect.study.omop.domains import Domain
from fedeffect.study.omop.sections import LONGEST_DAYS, Lookback, Window

T = TypeVar("T")
Table = Literal[Domain, "condition_era", "drug_era", "death", "observation_period"]

COLUMNS = {
    **dict.fromkeys(("person", "day", "last_day", "first_observed", "last_observed"), "BIGINT"),
    **dict.fromkeys(("concept", "id", "visit", "type", "status", "unit", "result"), "BIGINT"),
    **dict.fromkeys(("domain", "position"), "UTINYINT"),
    **dict.fromkeys(("value", "low", "high", "supply", "quantity", "refills", "count"), "FLOAT"),
}
"""Of every query of episodes. Days count from 1970, a death has no domain, and what is not known is blank."""

OWN = "."
"""In a `Read`, stands for the sets whose records became the episodes that a criterion is given."""
ANY_TIME: Window = (-LONGEST_DAYS, LONGEST_DAYS)
MOST_JOINS = 12
"""In one query, since the time and memory to plan it grow far faster than they do."""
_MOST_STEPS, _DEEPEST = 100, 24
_FARTHEST_DAY = 10_000_000  # from 1970: well past any stored date, and well within what DuckDB's can hold


class Read(Lookback, frozen=True, kw_only=True):
    """A concept set, and the days on which it is read, counted from an episode's first day.

    The policy, the privacy budget and the account of records know a definition by these alone.
    """

    concepts: str = OWN
    """Empty for the whole of its `table`."""
    days: Window = (0, 0)
    role: Literal["origin", "own", "neighbour", "setting", "exit"] = "origin"
    """Whether its records become the episodes, are those read again, lie near, cover them or end them."""
    table: Table | None = None
    """The only table that is read, with its records as they are stored. None for a set's episodes."""
    is_by_source: bool = False
    fields: frozenset[str] = frozenset()
    """The `COLUMNS` by which records are chosen, or their patient's `sex`."""
    ids: tuple[int, ...] = ()
    """The concepts that are sought in that field, or ruled out."""


Reads = Callable[[str], Sequence[Read]]
"""Gives all that a named set reads, itself included."""
Naming = Callable[[int], str]


class Scope(Protocol):
    """A site's tables, as queries see them. Each method gives what can follow FROM."""

    def episodes(self, name: str) -> str: ...

    def records(self, table: Table, concepts: str, is_by_source: bool) -> str:
        """With the CDM's own last days. `concepts` is as in a `Read`."""

    def members(self, name: str) -> str: ...

    def causes(self, name: str) -> str:
        """A set's concepts, and the retired causes of death that map to them."""

    def people(self) -> str:
        """One row for each `person`, with the `sex` and the year in which she was `born`."""

    def kept(self, query: str) -> str:
        """The query's rows, which are worked out only once."""


class Criterion(
    Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True, tag=str.lower,
    tag_field="kind",
):  # fmt: skip
    is_source: ClassVar[bool] = False

    def check(self) -> None:
        """Raises `StudyError`."""

    def query(self, rows: str, scope: Scope) -> str:
        """`rows` are the episodes so far. A source has none."""
        raise NotImplementedError

    def words(self, name: Naming) -> str:
        raise NotImplementedError

    def reads(self, named: Reads) -> Iterable[Read]:
        return ()

    @property
    def joins(self) -> int:
        """How many tables it would bring into one query."""
        return int(self.is_source)

    @property
    def chains(self) -> Sequence[Sequence["Criterion"]]:
        """Those inside it."""
        return ()


class Filter(Criterion, frozen=True):
    """It keeps some of the episodes, each on its own merits."""

    def condition(self, scope: Scope) -> str:
        """On the episode `e`."""
        raise NotImplementedError

    def query(self, rows: str, scope: Scope) -> str:
        return f"FROM {rows} e WHERE {self.condition(scope)}"


def checked_size(chain: Sequence[Criterion], depth: int = 0) -> int:
    """The number of criteria in it, at any depth. Raises `StudyError` for a fault in one."""
    if len(chain) > _MOST_STEPS or depth > _DEEPEST:
        raise StudyError(f"A definition may have {_MOST_STEPS} steps, and be nested {_DEEPEST} deep.")
    if [each.is_source for each in chain] != [True, *[False] * (len(chain) - 1)]:
        raise StudyError("A list of criteria must have one source of episodes, which comes first.")
    for each in chain:
        each.check()
    return sum(1 + sum(checked_size(inner, depth + 1) for inner in each.chains) for each in chain)


def query_of(chain: Sequence[Criterion], scope: Scope) -> str:
    rows = ""
    for batch in batches(chain, lambda each: each.joins):
        rows = rows and scope.kept(f"FROM {rows}")
        for each in batch:
            rows = f"({each.query(rows, scope)})"
    return rows


def batches(items: Iterable[T], joins: Callable[[T], int]) -> list[list[T]]:
    """In their order, with as many in each as one query can take. One that has too many joins is the only
    one with any in its batch."""
    found, taken = [list[T]()], 0
    for item in items:
        if (own := joins(item)) and taken and taken + own > MOST_JOINS:
            found.append([])
            taken = 0
        found[-1].append(item)
        taken += own
    return found


def words_of(chain: Sequence[Criterion], name: Naming) -> str:
    return "; ".join(filter(None, (each.words(name) for each in chain)))


def reads_of(chain: Sequence[Criterion], named: Reads) -> tuple[Read, ...]:
    found: dict[Read, None] = {}
    for read in (read for each in chain for read in each.reads(named)):
        if read.concepts == OWN:
            found |= dict.fromkeys(through_origins(read, found))
        else:
            found[read] = None
    return tuple(found)


def through_origins(read: Read, others: Iterable[Read]) -> list[Read]:
    """To read episodes in some way is to read their origins so."""
    return [
        replace(read, role="own", concepts=each.concepts, table=each.table, is_by_source=each.is_by_source)
        for each in others
        if each.role == "origin"
    ]


def added(first: Window, second: Window) -> Window:
    """A window with no limit on one side stays so."""
    start, end = first[0] + second[0], first[1] + second[1]
    return (
        -LONGEST_DAYS if -LONGEST_DAYS in (first[0], second[0]) else max(start, -LONGEST_DAYS),
        LONGEST_DAYS if LONGEST_DAYS in (first[1], second[1]) else min(end, LONGEST_DAYS),
    )


def bounded(day: str) -> str:
    """A computed day, kept within a range in which no later step overflows. A blank stays so.

    A query that failed on some records would tell whether a patient has them.
    """
    return f"CASE WHEN {day} NOTNULL THEN greatest(-{_FARTHEST_DAY}, least({day}, {_FARTHEST_DAY})) END"


def whole(query: str) -> str:
    """The query, with a blank for each of the `COLUMNS` that it lacks."""
    blanks = ", ".join(f"NULL::{kind} AS {column}" for column, kind in COLUMNS.items())
    return f"(SELECT {blanks} WHERE false) UNION ALL BY NAME ({query})"


def merged(spans: str, gap: str, also: str = "") -> str:
    """A query that joins each person's spans which leave at most `gap` days uncovered between them.

    It may `also` give aggregates of the spans in each run.
    """
    return f"""SELECT person, min(first_day) AS first_day, max(last_day) AS last_day, {also} FROM (
        SELECT *, count(*) FILTER (is_apart) OVER (PARTITION BY person ORDER BY first_day, last_day) AS run
        FROM (
            SELECT *, first_day - 1 - {gap} > max(last_day) OVER (
                PARTITION BY person ORDER BY first_day, last_day
                ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING
            ) AS is_apart
            FROM (SELECT DISTINCT * FROM ({spans}) WHERE first_day <= last_day)
        )
    ) GROUP BY person, run"""
