"""Tells the parts of one export from two exports of one table, by the records that studies read.

Names, formats, the order of rows and their own ids can all change from one export to the next.
"""

from collections.abc import Mapping
from pathlib import Path

import numpy as np

from fedeffect.data.omop.cdm import CdmTable
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.store import Page, Store
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.data.sources.source import Unreadable
from fedeffect.exact.sparse import concept_hashes
from fedeffect.study.spelling import some_of

_PEOPLE, _LEAST_REPEATED = 1000, 20  # judgements
_MOST_NAMED = 3  # files in a message


def check_one_export(engine: Engine, store: Store, table: CdmTable, filled: Mapping[Path, int]) -> None:
    """If there are two, the oldest or the newest file is mostly repeated by others.

    `filled` has the number of each part that has rows.
    """
    if len(filled) < 2 or "person" not in table.fields:
        return
    by_age = sorted(filled, key=lambda place: place.stat().st_mtime_ns)
    for place in (by_age[0], by_age[-1]):
        part, whole = Tables(store, engine, filled[place]), Tables(store, engine)
        if _may_meet(whole.pages(table), filled[place]) and _is_repeated(engine, table, part, whole):
            others = some_of((str(each) for each in by_age if each != place), _MOST_NAMED)
            raise Unreadable(
                f"Most records of {place} are also in {others}, as if one were an earlier export. "
                'Move that out. If all are current, add `accept = ["repeated parts"]` to [source].',
                reason=f"The site's table {table.name} seems to hold two exports.",
            )


def _may_meet(pages: list[Page], part: int) -> bool:
    """Whether another part may have any of this one's people."""
    spans = np.array([(page.part == part, *page.span) for page in pages if page.span], np.int64).reshape(
        -1, 3
    )
    own, others = spans[spans[:, 0] == 1], spans[spans[:, 0] == 0]
    return bool(len(own) and ((others[:, 1] <= own[:, 2].max()) & (others[:, 2] >= own[:, 1].min())).any())


def _is_repeated(engine: Engine, table: CdmTable, part: Tables, whole: Tables) -> bool:
    """Whether most records of the `part` are in the rest of the `whole` too, for a sample of people.

    One that the part itself repeats says nothing, since a split may put some of its repeats anywhere.
    """
    compared = [name for name, field in table.fields.items() if not field.is_extra]
    record = f"hash({', '.join(f'hash({name})::VARCHAR' for name in compared)})"
    asked = np.zeros(0, np.int64)
    for people, _ in part.keys(table):
        people = np.union1d(asked, people)
        asked = people[np.argsort(concept_hashes(people))[:_PEOPLE]]
    engine.put("asked", {"person": asked})

    def counted(tables: Tables) -> str:
        rows = tables.read(table, Among("person", "FROM asked"), fields=compared)
        return f"(SELECT {record} AS record, count(*) AS n FROM {rows} GROUP BY 1)"

    [(records, repeated)] = engine.rows(
        f"""SELECT coalesce(sum(own.n), 0), count(*) FILTER (own.n = 1 AND everywhere.n > 1)
        FROM {counted(part)} own JOIN {counted(whole)} everywhere USING (record)"""
    )
    engine.run("DROP TABLE asked")
    return bool(repeated > max(records / 2, _LEAST_REPEATED))
