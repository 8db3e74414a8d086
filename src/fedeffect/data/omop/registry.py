"""Tells a registry's deaths of strangers from patients' deaths whose ids are broken.

Where observation ends at death, a broken id leaves a patient who seems to leave on that very day.
"""

import statistics
from itertools import pairwise

from fedeffect.data.omop import cdm
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.tables import Tables

_WEEKS = 15  # to each side, which show how many would leave on such a day by chance
_DEVIATIONS = 3


def has_only_true_strangers(engine: Engine, tables: Tables) -> bool:
    """False too where the tables cannot tell."""
    days = engine.rows(
        f"""WITH
        ends AS (SELECT person, max(last_day) AS last_day FROM {tables.scan(cdm.PERIOD, None)} GROUP BY 1),
        dead AS (SELECT person, min(day) AS day FROM {tables.scan(cdm.DEATH, None)} GROUP BY 1)
        SELECT coalesce(day, last_day), count(*) FILTER (day IS NULL), count(*) FILTER (ends.person IS NULL),
            count(day) FILTER (ends.person IS NOT NULL), count(*) FILTER (day = last_day)
        FROM ends FULL JOIN dead ON ends.person = dead.person
        WHERE coalesce(day, last_day) IS NOT NULL GROUP BY 1 ORDER BY 2, 1"""
    )
    leavers = {day: left for day, left, *_ in days[:-1]}  # but for the end of the data
    met = {
        weeks: sum(strangers * leavers.get(day + 7 * weeks, 0) for day, _, strangers, *_ in days)
        for weeks in range(-_WEEKS, _WEEKS + 1)
    }
    excess = met.pop(0) - (met[-2] + met[-1] + met[1] + met[2]) / 4
    by_chance = _DEVIATIONS * max(statistics.pstdev(b - a for a, b in pairwise(met.values())), 1)
    unknown, joined, ended = (sum(row[at] for row in days) for at in (2, 3, 4))
    return bool(excess < by_chance and unknown * ended > 2 * by_chance * joined)
