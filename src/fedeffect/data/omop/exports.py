"""Tells the parts of one export from two exports of one table, by the records that studies read.

Names, formats, the order of rows and their own ids can all change from one export to the next.
"""

from fedeffect.data.omop.cdm import CdmTable
from fedeffect.data.omop.engine import Engine

_PEOPLE, _LEAST_REPEATED = 1000, 20  # judgements


def is_repeated(engine: Engine, table: CdmTable, part: str, whole: str) -> bool:
    """Whether most records of the relation `part` are in the rest of the `whole` too, for a sample of people.

    One that the part itself repeats says nothing, since a split may put some of its repeats anywhere.
    """
    record = f"hash({', '.join(f'hash({name})::VARCHAR' for name in table.fields)})"

    def counted(relation: str) -> str:
        return f"(SELECT {record} AS id, count(*) AS n FROM {relation} JOIN asked USING (person) GROUP BY id)"

    [(records, repeated)] = engine.rows(
        f"""WITH asked AS MATERIALIZED (
            FROM (SELECT DISTINCT person FROM {part}) ORDER BY hash(person) LIMIT {_PEOPLE}
        )
        SELECT coalesce(sum(own.n), 0), count(*) FILTER (own.n = 1 AND everywhere.n > 1)
        FROM {counted(part)} own JOIN {counted(whole)} everywhere USING (id)"""
    )
    return bool(repeated > max(records / 2, _LEAST_REPEATED))
