"""The criteria that place episodes in observation, choose among them, join them or move their ends."""

import datetime
from collections.abc import Iterator
from typing import Annotated, Literal

from msgspec import Meta

from fedeffect.study.omop.criteria.base import (
    COLUMNS,
    Criterion,
    Naming,
    Read,
    Reads,
    Scope,
    bounded,
    merged,
    whole,
)
from fedeffect.study.omop.sections import EPOCH, LONGEST_DAYS, Days

_TIES = ", ".join(dict.fromkeys(["id", *COLUMNS]))


class Observed(Criterion, frozen=True):
    """Gives each episode the observation period in which it starts. Periods are not merged."""

    before: Days = 0
    after: Days = 0

    def query(self, rows: str, scope: Scope) -> str:
        return f"""SELECT e.* REPLACE (p.day AS first_observed, p.last_day AS last_observed)
            FROM {rows} e JOIN {scope.records("observation_period", "", False)} p ON p.person = e.person
                AND e.day BETWEEN p.day + {self.before:d} AND p.last_day::BIGINT - {self.after:d}"""

    def words(self, name: Naming) -> str:
        sides = [
            f"{days} days {side}" for side, days in (("before", self.before), ("after", self.after)) if days
        ]
        return f"with {' and '.join(sides)} in observation" if sides else "in observation"

    def reads(self, named: Reads) -> Iterator[Read]:
        if self.after:
            yield Read(days=(0, self.after))


class Limit(Criterion, frozen=True):
    """One episode a patient. Of several on one day, it is the one whose record has the least id."""

    keep: Literal["first", "last"]

    def query(self, rows: str, scope: Scope) -> str:
        order = "ASC" if self.keep == "first" else "DESC"
        return (
            f"FROM {rows} QUALIFY row_number() OVER (PARTITION BY person ORDER BY day {order}, {_TIES}) = 1"
        )

    def words(self, name: Naming) -> str:
        return f"only a patient's {self.keep}"

    def reads(self, named: Reads) -> Iterator[Read]:
        yield Read(days=(-LONGEST_DAYS, 0) if self.keep == "first" else (0, LONGEST_DAYS))


class Merge(Criterion, frozen=True):
    """One episode of any that leave at most so many days uncovered. It has its first record's concept.

    With -1 they must share a day.
    """

    gap_days: Annotated[int, Meta(ge=-1, le=LONGEST_DAYS)]

    def query(self, rows: str, scope: Scope) -> str:
        spans = f"SELECT person, day AS first_day, last_day, concept, domain FROM {rows}"
        runs = merged(spans, f"({self.gap_days:d})", "min(struct_pack(first_day, concept, domain)) AS opener")
        return whole(
            f"""SELECT person, first_day AS day, last_day, opener.concept, opener.domain
            FROM ({runs})"""
        )

    def words(self, name: Naming) -> str:
        if self.gap_days < 0:
            return "joined where they overlap"
        return f"joined across gaps of up to {self.gap_days} days"

    def reads(self, named: Reads) -> Iterator[Read]:
        yield Read(take="days")


class Stockpile(Criterion, frozen=True):
    """An early refill is taken once the supply before it has run out, so it ends that much later."""

    def query(self, rows: str, scope: Scope) -> str:
        so_far = "OVER (PARTITION BY person ORDER BY day, last_day)"
        last_day = bounded(f"max(day - before) {so_far} + supplied - 1")
        return f"""SELECT * EXCLUDE (supplied, before) REPLACE ({last_day} AS last_day)
            FROM (
                SELECT *, (sum(last_day - day + 1) {so_far})::BIGINT AS supplied, supplied - (
                    sum(last_day - day + 1) OVER (PARTITION BY person, day, last_day)
                )::BIGINT AS before FROM {rows}
            )"""

    def words(self, name: Naming) -> str:
        return "with early refills stockpiled"

    def reads(self, named: Reads) -> Iterator[Read]:
        yield Read(take="days")


class Ends(Criterion, frozen=True):
    """Moves each episode's last day to so many days after its start, its end or that of its observation."""

    after: Literal["start", "end", "observation"]
    days: Annotated[int, Meta(ge=-1_000_000, le=1_000_000)] = 0

    def query(self, rows: str, scope: Scope) -> str:
        day = {"start": "day", "end": "last_day", "observation": "last_observed"}[self.after]
        return f"SELECT * REPLACE ({bounded(f'{day} + {self.days:d}')} AS last_day) FROM {rows}"

    def words(self, name: Naming) -> str:
        end = "the end of observation" if self.after == "observation" else f"its {self.after}"
        shift = f"{abs(self.days)} days {'after' if self.days > 0 else 'before'} " * bool(self.days)
        return f"lasting until {shift}{end}"

    def reads(self, named: Reads) -> Iterator[Read]:
        if self.after == "end":
            yield Read(take="days")


class Clip(Criterion, frozen=True):
    """Keeps the part of each episode that lies between two dates."""

    first: datetime.date = datetime.date.min
    last: datetime.date = datetime.date.max

    def query(self, rows: str, scope: Scope) -> str:
        first, last = (self.first - EPOCH).days, (self.last - EPOCH).days
        return f"""SELECT * REPLACE (greatest(day, {first:d}) AS day, least(last_day, {last:d}) AS last_day)
            FROM {rows} WHERE last_day >= {first:d} AND day <= {last:d}"""

    def words(self, name: Naming) -> str:
        return f"cut to the dates from {self.first} to {self.last}"
