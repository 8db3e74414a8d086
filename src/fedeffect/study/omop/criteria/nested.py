"""The criteria that hold others, and the list of every kind."""

from collections.abc import Iterable, Iterator, Sequence
from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import replace

from fedeffect.study.errors import StudyError
from fedeffect.study.omop.criteria.base import (
    ANY_TIME,
    MOST_JOINS,
    Criterion,
    Filter,
    Naming,
    Read,
    Reads,
    Scope,
    added,
    batches,
    query_of,
    reads_of,
    through_origins,
    words_of,
)
from fedeffect.study.omop.criteria.filters import Compare, Listed, Primary, Value
from fedeffect.study.omop.criteria.sources import Deaths, Of, Records
from fedeffect.study.omop.criteria.steps import Clip, Ends, Limit, Merge, Observed, Stockpile
from fedeffect.study.omop.sections import LONGEST_DAYS, Window

MOST_FILTERS = 99  # in one group

Count = Annotated[int, Meta(ge=0, le=1_000_000)]
Edge = Literal["start", "end"]
_DAYS: dict[Edge, str] = {"start": "day", "end": "last_day"}


class AnyOf(Criterion, frozen=True):
    """The episodes of several chains together."""

    is_source = True
    parts: "tuple[Chain, ...]"

    def check(self) -> None:
        if not self.parts:
            raise StudyError("A definition has no event with which to begin.")

    def query(self, rows: str, scope: Scope) -> str:
        unions = [
            " UNION ALL BY NAME ".join(query_of(each, scope) for each in batch)
            for batch in batches(self.parts, _joins_of)
        ]
        if len(unions) == 1:
            return unions[0]
        return " UNION ALL BY NAME ".join(f"(FROM {scope.kept(each)})" for each in unions)

    @property
    def joins(self) -> int:
        return sum(map(_joins_of, self.parts))

    def words(self, name: Naming) -> str:
        return " or ".join(_enclosed(each, name) for each in self.parts)

    def reads(self, named: Reads) -> Iterator[Read]:
        return (read for each in self.parts for read in reads_of(each, named))

    @property
    def chains(self) -> Sequence[Sequence[Criterion]]:
        return self.parts


class Span(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """The days on which an `edge` of another episode may lie, counted from the `anchor` of this one."""

    days: Window = ANY_TIME
    edge: Edge = "start"
    anchor: Edge = "start"

    def conditions(self, is_observed: bool) -> Iterator[str]:
        sides = (">=", "e.first_observed"), ("<=", "e.last_observed")
        for day, no_limit, (operator, observed) in zip(self.days, ANY_TIME, sides, strict=True):
            if day != no_limit:
                yield f"o.{_DAYS[self.edge]} {operator} e.{_DAYS[self.anchor]} + {day:d}"
            elif is_observed:
                yield f"o.{_DAYS[self.edge]} {operator} {observed}"

    def words(self) -> str:
        first, last = self.days
        limits = [f"from day {first}"] * (first > -LONGEST_DAYS) + [f"up to day {last}"] * (
            last < LONGEST_DAYS
        )
        anchor = " of its end" * (self.anchor == "end" and bool(limits))
        return f"{self.edge}ing {' '.join(limits) or 'at any time'}{anchor}"


COVERING = Span(days=(-LONGEST_DAYS, 0)), Span(days=(0, LONGEST_DAYS), edge="end")


class Related(Filter, frozen=True):
    """The patient has from `least` to `most` episodes of another chain, in all of these spans."""

    criteria: "Chain"
    spans: Annotated[tuple[Span, ...], Meta(max_length=2)] = ()
    least: Count = 1
    most: Count | None = None
    distinct: Literal["concept", "day", "visit"] | None = None
    """What is counted, if it is not the episodes."""
    is_same_visit: bool = False
    is_observed: bool = False
    """Whether they must lie in this episode's observation period."""

    def condition(self, scope: Scope) -> str:
        terms = ["o.person = e.person", *["o.visit = e.visit"] * self.is_same_visit]
        for span in (*self.spans, Span()):
            terms += span.conditions(self.is_observed)
        columns = {"person", "day", *(_DAYS[span.edge] for span in self.spans), self.distinct or "day"}
        columns.update(["visit"] * self.is_same_visit)
        others = scope.kept(
            f"""SELECT {", ".join(sorted(columns))}, count(*) AS episodes
            FROM {query_of(self.criteria, scope)} GROUP BY ALL"""
        )
        found = f"FROM {others} o WHERE {' AND '.join(dict.fromkeys(terms))}"
        if not self.distinct and (self.least, self.most) in ((1, None), (0, 0)):
            return f"{'NOT ' * (self.most == 0)}EXISTS ({found})"
        counted = f"count(DISTINCT o.{self.distinct})" if self.distinct else "sum(o.episodes)"
        return _between(f"coalesce((SELECT {counted} {found}), 0)", self.least, self.most)

    @property
    def joins(self) -> int:
        return 1

    def words(self, name: Naming) -> str:
        others = _enclosed(self.criteria, name)
        if self == Related(criteria=self.criteria, spans=COVERING):
            return f"only during {others}"
        counted = f" different {self.distinct}s" if self.distinct else ""
        places = [span.words() for span in self.spans]
        places += ["at the same visit"] * self.is_same_visit + ["in the same observation"] * self.is_observed
        return f"with {_how_many(self.least, self.most)}{counted} of {others}, {' and '.join(places)}"

    def reads(self, named: Reads) -> Iterator[Read]:
        found = reads_of(self.criteria, named)
        if any(span.edge == "end" for span in self.spans):
            found += (*through_origins(Read(take="days"), found),)
        if self.distinct or max(self.least - 1, self.most or 0):
            found += (*through_origins(Read(take="count"), found),)
        if self.is_same_visit or self.distinct == "visit":
            found += (*through_origins(Read(fields=frozenset(["visit"])), found),)
        if self.is_same_visit:
            yield Read(fields=frozenset(["visit"]))
        if any(span.anchor == "end" for span in self.spans):
            yield Read(take="days")
        days, is_covering = self._days, self.spans == COVERING
        for read in found:
            is_setting = is_covering and read.concepts == found[0].concepts
            role = read.role if read.role in ("setting", "exit") else "setting" if is_setting else "neighbour"
            yield replace(read, role=role, days=added(days, read.days))

    @property
    def _days(self) -> Window:
        """From the earliest start that can count, to the last day that must be known."""
        if not self.spans:  # the visit of this very record
            return (-LONGEST_DAYS, 0 if self.is_same_visit else LONGEST_DAYS)
        first = max((span.days[0] for span in self.spans if span.edge == "start"), default=-LONGEST_DAYS)
        if any(span.anchor == "end" for span in self.spans):
            return first, LONGEST_DAYS
        ends = (day for span in self.spans for day in span.days if span.edge == "end" and day < LONGEST_DAYS)
        return first, max([min(span.days[1] for span in self.spans), *ends])

    @property
    def chains(self) -> Sequence[Sequence[Criterion]]:
        return [self.criteria]


class Group(Filter, frozen=True):
    """From `least` to `most` of these hold."""

    filters: "Annotated[tuple[AnyFilter, ...], Meta(max_length=MOST_FILTERS)]"
    least: Count
    most: Count | None = None

    def condition(self, scope: Scope) -> str:
        return _between(f"({_held(self.filters, scope)})", self.least, self.most)

    def query(self, rows: str, scope: Scope) -> str:
        if self.joins <= MOST_JOINS:
            return super().query(rows, scope)
        numbered = scope.kept(f"SELECT *, row_number() OVER () AS nth FROM {rows}")
        verdicts = self._verdicts(numbered, scope)
        return (
            f"SELECT * EXCLUDE (nth) FROM {numbered} WHERE nth IN (SELECT nth FROM {verdicts} WHERE held = 1)"
        )

    def _verdicts(self, numbered: str, scope: Scope) -> str:
        """A table of whether it `held` for the `nth` episode, which is worked out a few filters at a time."""
        large = [each for each in self.filters if isinstance(each, Group) and each.joins > MOST_JOINS]
        tables = [each._verdicts(numbered, scope) for each in large]
        small = (each for each in self.filters if each.joins <= MOST_JOINS)
        for batch in batches(small, lambda each: each.joins):
            tables.append(scope.kept(f"SELECT nth, {_held(batch, scope)} AS held FROM {numbered} e"))
        return scope.kept(
            f"""SELECT nth, ({_between("sum(held)", self.least, self.most)})::INTEGER AS held
            FROM ({" UNION ALL ".join(f"FROM {each}" for each in tables)}) GROUP BY nth"""
        )

    @property
    def joins(self) -> int:
        return sum(each.joins for each in self.filters)

    def words(self, name: Naming) -> str:
        count = "all" if self.least == len(self.filters) else _how_many(self.least, self.most)
        return f"meeting {count} of ({words_of(self.filters, name)})"

    def reads(self, named: Reads) -> Iterator[Read]:
        return (read for each in self.filters for read in each.reads(named))

    @property
    def chains(self) -> Sequence[Sequence[Criterion]]:
        return [(Deaths(), *self.filters)]  # any source will do


class Exit(Criterion, frozen=True):
    """Ends each episode no later than its observation, an era that holds its start, or the next `event`.

    One that is left with no end on or after its start is dropped.
    """

    eras: "Chain" = ()
    events: "Chain" = ()

    def query(self, rows: str, scope: Scope) -> str:
        ends = ["CASE WHEN e.last_day >= e.day THEN least(e.last_day, e.last_observed) END"]
        for chain, end, when in (
            (self.eras, "o.last_day", "e.day BETWEEN o.day AND o.last_day"),
            (self.events, "o.day", "o.day BETWEEN e.day AND e.last_observed"),
        ):
            if chain:
                others = scope.kept(f"SELECT DISTINCT person, day, last_day FROM {query_of(chain, scope)}")
                ends.append(f"(SELECT min({end}) FROM {others} o WHERE o.person = e.person AND {when})")
        return f"""FROM (SELECT e.* REPLACE (least({", ".join(ends)}) AS last_day) FROM {rows} e)
            WHERE last_day NOTNULL"""

    @property
    def joins(self) -> int:
        return len(self.chains)

    def words(self, name: Naming) -> str:
        ends = [f"with {_enclosed(self.eras, name)}"] if self.eras else []
        ends += [f"at {_enclosed(self.events, name)}"] if self.events else []
        return f"ending sooner {' or '.join(ends)}" if ends else ""

    def reads(self, named: Reads) -> Iterable[Read]:
        found = (read for chain in self.chains for read in reads_of(chain, named))
        return (replace(read, role="exit", days=ANY_TIME) for read in found)

    @property
    def chains(self) -> Sequence[Sequence[Criterion]]:
        return [each for each in (self.eras, self.events) if each]


AnyFilter = Compare | Value | Primary | Listed | Related | Group
Step = AnyFilter | Of | Deaths | Records | AnyOf | Observed | Limit | Merge | Stockpile | Ends | Exit | Clip
Chain = tuple[Step, ...]


def _joins_of(chain: Chain) -> int:
    return sum(each.joins for each in chain)


def _held(filters: Iterable[AnyFilter], scope: Scope) -> str:
    """How many of them hold."""
    return " + ".join(f"coalesce({each.condition(scope)}, false)::INTEGER" for each in filters) or "0"


def _between(number: str, least: int, most: int | None) -> str:
    return f"{number} >= {least:d}" if most is None else f"{number} BETWEEN {least:d} AND {most:d}"


def _how_many(least: int, most: int | None) -> str:
    if most is None or most == least:
        return "none" if most == 0 else f"{'at least' if most is None else 'exactly'} {least}"
    return f"{least} to {most}" if least else f"at most {most}"


def _enclosed(chain: Chain, name: Naming) -> str:
    words = words_of(chain, name)
    return f"({words})" if " " in words else words
