"""Finds the days of a grace period on which each row of the cohort could have started the treatment.

It leaves the table `choices (row, choice, day)`, in which `choice` numbers them on from the cohort's rows.
"""

import numpy as np

from fedeffect.data.omop.arrays import Whole
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.matches import in_sets
from fedeffect.data.omop.patients import Dense
from fedeffect.data.omop.records import NAMED, outcome_records
from fedeffect.exact.random import Keys
from fedeffect.study.omop import columns
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.events import Choices


def find_choices(engine: Engine, design: Design, keys: Keys, dense: Dense) -> int:
    """Gives their number, and changes `dense`. A start after the main outcome is no start."""
    rows, days = _choices(engine, design, dense).days(keys, design.grace) if design.grace else ((), ())
    engine.put("choices", {"row": rows, "choice": len(keys) + np.arange(len(rows)), "day": days})
    return len(rows)


def first_day_outcomes(engine: Engine, design: Design) -> tuple[Whole, Whole]:
    """The rows and the choices of those whose main outcome came on day 0, and those records' concepts."""
    if not design.grace or design.measures:
        return np.zeros(0, np.int64), np.zeros(0, np.int64)
    rows, concepts = engine.arrays(
        f"""WITH named AS ({NAMED})
        SELECT unnest([row, coalesce(choice, row)]) AS place, concept FROM (
            FROM ({outcome_records(design, "named")})
            WHERE {in_sets(design, design.outcomes[:1])} AND day = 0 AND concept NOTNULL
        ) LEFT JOIN choices USING (row)"""
    ).values()
    return rows, np.unique(concepts)


def _choices(engine: Engine, design: Design, dense: Dense) -> Choices:
    never = design.grace + 1
    main = "false" if design.measures else in_sets(design, design.outcomes[:1])
    rows, at_risk, struck, stayed = engine.arrays(
        f"""WITH named AS ({NAMED}), events AS (
            SELECT row, min(day) AS struck FROM ({outcome_records(design, "named")}) WHERE {main}
            GROUP BY row HAVING NOT bool_or(is_prior)
        )
        SELECT row, at_risk, least(struck, {never}), least(discharged - day0, {design.grace})
        FROM cohort LEFT JOIN events USING (row) LEFT JOIN discharges USING (person, day0)"""
    ).values()
    ended = np.minimum(struck, np.where(dense[columns.DIED][rows] == 1, at_risk, never))
    start = dense[columns.DAYS_TO_TREATMENT][rows]
    has_started = start <= np.minimum(ended, at_risk)

    last, discharged, ending, treated = found = np.zeros((4, len(dense[columns.TREATED])), np.int8)
    last -= 1
    last[rows] = np.where(has_started, start, np.minimum(ended - 1, at_risk))
    ending[rows] = np.where(has_started, start == ended, ended < never) * (1 + (ended < struck))
    discharged[rows], treated[rows] = stayed, has_started
    dense[columns.DAYS_TO_TREATMENT][treated == 0] = np.nan
    dense |= zip((*columns.CHOICES, columns.TREATED), found.astype(np.float32), strict=True)
    return Choices(last, discharged, ending, treated == 1)
