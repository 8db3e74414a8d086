"""Works out when patients were observed.

It leaves the table `periods (person, first_day, last_day)`, and `observed`, which has the sound ones merged.
"""

from collections.abc import Iterable

import numpy as np

from fedeffect.data.omop import cdm
from fedeffect.data.omop.arrays import added_up
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.outages import LEAST_DAYS
from fedeffect.data.omop.pages import NO_DAY
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.study.omop.criteria.base import merged

_IS_OPEN = "coalesce(is_never(last_day), true)"
_STRAY = 0.01  # of the records may be dated after the data end; a judgement
_THIN = 0.1  # of the usual rate; a judgement


def observe(engine: Engine, tables: Tables, among: Among, dated: Iterable[cdm.CdmTable]) -> int:
    """A period with no end lasts as long as the `dated` tables go on. Gives the number of such periods."""
    engine.run(f"CREATE TEMP TABLE periods AS FROM {tables.read(cdm.PERIOD, among)}")
    [(unended,)] = engine.rows(f"SELECT count(*) FROM periods WHERE {_IS_OPEN}")
    if unended:
        end = _end_of_data(engine, tables, among, dated)
        engine.run(f"UPDATE periods SET last_day = greatest(first_day, $last) WHERE {_IS_OPEN}", last=end)
    several = "FROM periods WHERE person IN (FROM several)"  # few have several, and merging costs much
    engine.run(
        f"""CREATE TEMP TABLE observed AS
        WITH several AS (SELECT person FROM periods GROUP BY person HAVING count(*) > 1)
        SELECT person, first_day, last_day FROM periods ANTI JOIN several USING (person)
        WHERE first_day <= last_day UNION ALL ({merged(several, "0")})"""
    )
    return int(unended)


def _end_of_data(engine: Engine, tables: Tables, among: Among, dated: Iterable[cdm.CdmTable]) -> int:
    """The last date, but for a few that lie apart or come thinly, as mistakes and appointments do."""
    [people] = engine.arrays(f"FROM ({among.query}) GROUP BY ALL ORDER BY ALL").values()
    found = []
    for table in (each for each in dated if each != cdm.DEATH):  # a registry of deaths may run further
        for picks in tables.picks(table, people, as_stored=True):
            found.append(np.array(np.unique(picks.days, return_counts=True), np.int64))
    days, records = added_up(found)
    is_dated = (days != NO_DAY) & (days < tables.store.arrays("never").item())
    days, records = days[is_dated], records[is_dated]
    if not len(days):
        return 0
    sums = np.concatenate([[0], records.cumsum()])
    recent = sums[1:] - sums[np.searchsorted(days, days - LEAST_DAYS)]
    sure = int(np.searchsorted(sums[1:], (1 - _STRAY) * sums[-1]))
    is_stray = (np.diff(days[sure:]) > LEAST_DAYS) | (recent[sure + 1 :] < _THIN * recent[sure])
    last = sure + int(np.append(is_stray, True).argmax())
    excess = sums[sure + 1 : last + 2] - _THIN * recent[sure] / LEAST_DAYS * days[sure : last + 1]
    return int(days[sure + excess.argmax()])
