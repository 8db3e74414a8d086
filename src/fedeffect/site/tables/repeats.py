"""Asks about a column by which rows seem to repeat patients, though it is not the table's identifier.

Such rows would count as different patients, which makes intervals too narrow and cells too small. Rows that
share a ward or a doctor differ in most other columns. One patient's rows do not. The limits are judgements.
"""

import re
from collections.abc import Collection, Iterator

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.flat.selection import first_rows
from fedeffect.cohort.store import WorkStore
from fedeffect.dictionary.lines import add, assignment
from fedeffect.dictionary.usual_names import AGE, SEX, is_named_for
from fedeffect.disclosure.decisions import is_enough
from fedeffect.messages.cohort.conventions import site_hash
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.messages.request import Header
from fedeffect.site.access.policy import Policy
from fedeffect.site.tables.manifest import NO_IDENTIFIER
from fedeffect.site.tables.snapshots import Snapshot
from fedeffect.study.roles import uses
from fedeffect.study.table import Labels, Table, is_blank

_ROWS = 65_536  # the first rows, which are a uniform sample
_MOST_ROWS_EACH, _LEAST_PATIENTS = 200, 50
_MOST_COMPARED = 24  # columns, which bounds the time
_LEAST_REPEATED = 0.05  # of the whole table's rows; fewer would not change an interval
_LEAST_ALIKE = 0.9  # of the way from chance agreement to full agreement
_LEAST_CLOSER = 0.75  # of the pairs; by chance it is half
_MOST_STRATA = 250  # of sex and year of age
_NO_REPEATS = assignment("row", "patient")

_Pairs = NDArray[np.intp]
"""Two rows of places."""


def check(
    header: Header, site: str, table: Snapshot, policy: Policy, limits: Limits, store: WorkStore
) -> None:
    """`table` has all the site's columns, and not only the study's."""
    dictionary = header.dictionary
    if dictionary.identifier in table.kinds:
        raise NotEstimable(
            "The dictionary's identifier is an ordinary column here. The hospital must copy its line "
            "`identifier` to [source] in site.toml."
        )
    if dictionary.row_for(site_hash(site)) == "patient":
        return
    used = frozenset(column for _, column in uses(header.question))
    others = table.kinds.keys() - used
    for column in store.recall(("repeats", used, limits), lambda: suspects(table, used, others, limits)):
        if policy.columns.roles(column) and not re.search(r"\d", column):  # the gate lets no number out
            raise NotEstimable(doubt(column))
        raise NotEstimable(
            "Rows seem to repeat patients by a column that is not the site's identifier. `fedeffect site "
            f"check` at the hospital names it. If each row is another patient, {add(_NO_REPEATS)}."
        )


def doubt(column: str) -> str:
    return (
        f"Rows that share a value of {column!r} are alike in other columns, as one patient's are. If it "
        f"identifies patients, {add(assignment('identifier', column))}. If no patient has two rows, "
        f"{add(_NO_REPEATS)}."
    )


def suspects(table: Snapshot, used: Collection[str], among: Collection[str], limits: Limits) -> list[str]:
    """The columns `among` these whose values fix at least two of the `used` ones, and a third of them.

    Or, in a table with no identifier, they fix sex and age, however much else changes from visit to visit.
    """
    if not first_rows(table.keys(0, _ROWS)).all():  # its identifier groups rows already
        return []
    sampled = min(_ROWS, table.rows)
    least = max(_LEAST_PATIENTS, _LEAST_REPEATED * sampled * sampled / max(table.rows, 1))
    compared = [column for column in sorted(used) if table.kinds.get(column, "blank") != "blank"]
    found = []
    for column in sorted(among):
        is_varied = table.kinds[column] in ("number", "text") and table.flag(column, 0, 0) is None
        values = _numbers(table, column) if is_varied else table.fingerprints(column, 0, _ROWS)
        if values is None:
            continue
        pairs = _pairs(values)
        if is_enough(pairs.shape[1], limits, "repeats", column, least=least):
            others = [other for other in compared if other != column][:_MOST_COMPARED]
            fixed = sum(_is_fixed(_numbers(table, other), pairs) for other in others)
            may_be_people = NO_IDENTIFIER in table.notes and len(np.unique(values)) > _MOST_STRATA
            if fixed >= max(2, len(others) / 3) or (
                may_be_people and _fixes_sex_and_age(table, column, pairs)
            ):
                found.append(column)
    return found


def _fixes_sex_and_age(table: Table, column: str, pairs: _Pairs) -> bool:
    def named(words: frozenset[str]) -> Iterator[NDArray[np.float64]]:
        for name, kind in table.kinds.items():
            if name != column and kind != "blank" and is_named_for(words, name):
                yield _numbers(table, name)

    return any(_is_fixed(sex, pairs) for sex in named(SEX)) and any(
        _is_close(age, pairs) for age in named(AGE)
    )


def _is_close(values: NDArray[np.float64], pairs: _Pairs) -> bool:
    first, second = values[pairs[:, ~np.isnan(values[pairs]).any(0)]]
    is_closer = np.abs(first - second) < np.abs(first - np.roll(second, len(second) // 2))
    return bool(np.count_nonzero(is_closer) > _LEAST_CLOSER * len(first))


def _numbers(table: Table, column: str) -> NDArray[np.float64]:
    values = table.read(column, 0, _ROWS)
    return np.where(is_blank(values), np.nan, values.codes if isinstance(values, Labels) else values)


def _pairs(values: NDArray[np.float64]) -> _Pairs:
    """Rows that share a value. A measurement has none."""
    order = np.argsort(values, kind="stable")[: np.count_nonzero(~np.isnan(values))]
    ordered = values[order]
    is_repeat = ordered[1:] == ordered[:-1]
    distinct = len(ordered) - np.count_nonzero(is_repeat)
    if distinct < max(_LEAST_PATIENTS, len(ordered) / _MOST_ROWS_EACH) or (ordered != np.rint(ordered)).any():
        return np.zeros((2, 0), np.intp)
    places = np.flatnonzero(is_repeat)
    return order[np.array([places, places + 1])]


def _is_fixed(values: NDArray[np.float64], pairs: _Pairs) -> bool:
    first, second = values[pairs[:, ~np.isnan(values[pairs]).any(0)]]
    by_chance = np.count_nonzero(first != np.roll(second, len(second) // 2))
    return bool(
        by_chance >= _LEAST_PATIENTS / 5
        and np.count_nonzero(first != second) < (1 - _LEAST_ALIKE) * by_chance
    )
