"""When an exposure or a visit ends, and whether that is in doubt."""

from fedeffect.data.omop import cdm, near
from fedeffect.data.omop.fields import fault_of
from fedeffect.data.omop.manifest import Problem, Unusable
from fedeffect.data.omop.tables import Tables
from fedeffect.study.omop.domains import DOMAINS, Domain

_HAS_SUPPLY = "supply > 0 AND supply < 1e9"
LAST_DAYS: dict[Domain, str] = {
    "drug": f"""CASE WHEN (last_day >= day AND NOT is_never(last_day)) OR last_day = {cdm.UNREAD}
        THEN last_day
        WHEN {_HAS_SUPPLY} THEN day + ceil(supply)::BIGINT - 1
        ELSE greatest(day, last_day) END""",
    "visit": "greatest(day, last_day)",
}
_NINES = "(999, 9999, 99999)"  # days, which stand for an unknown supply
HAS_END: dict[Domain, str] = {
    "drug": f"""coalesce(last_day >= day OR {_HAS_SUPPLY}, false)
        AND {LAST_DAYS["drug"]} - day + 1 NOT IN {_NINES}""",
    "visit": "coalesce(last_day >= day, false)",
}
_STAY_DAYS = 14  # that a stay may have lasted if its end is not known; a judgement
_LONG_DAYS, _BY_CHANCE = 90, 10  # admissions of so many days that may end on one date; judgements
_DRUG, _VISIT = DOMAINS.index("drug"), DOMAINS.index("visit")


def check_ends(tables: Tables, table: cdm.CdmTable) -> None:
    """Raises `Unusable` if some cannot be read."""
    if tables.has_unread_ends(table):
        raise Unusable(Problem(f"The site's column {fault_of(table, 'last_day')}"))


def doubtful_ends(records: str) -> str:
    """A query of `doubts`, from one of records as in `matches`, each with whether it `has_end`.

    A record with no end is read as lasting one day, which is in doubt unless most of its like do. Long
    admissions that end on one date were closed by the export.
    """
    lasting = f"(FROM ({records}) WHERE domain IN ({_DRUG}, {_VISIT}))"
    is_admission = f"concept IN ({near.INPATIENT}, {near.EMERGENCY_AND_INPATIENT})"
    may_last = f"(domain = {_DRUG} OR {is_admission})"
    return f"""SELECT place, person, day, day + {_STAY_DAYS}::BIGINT AS last_day, reason, false, NULL
        FROM (
            SELECT place, person, day, CASE
                WHEN is_never(last_day) AND domain = {_VISIT} AND day < max(day) OVER own
                    THEN 'unclosed visits'
                WHEN is_never(last_day) THEN 'unended records'
                WHEN NOT has_end AND coalesce(longer, 1) > 0.1 THEN 'blank ends'
                WHEN last_day = day AND {may_last} AND longer <= 0.1 THEN 'one-day records'
            END AS reason
            FROM {lasting} JOIN (
                SELECT place, avg((last_day > day)::INT) FILTER (has_end) AS longer FROM {lasting}
                GROUP BY place
            ) USING (place)
            WINDOW own AS (PARTITION BY place, person)
        ) WHERE reason IS NOT NULL
        UNION ALL SELECT place, person, day, day + {_STAY_DAYS}::BIGINT, 'unclosed visits', false, NULL
        FROM {lasting}
        WHERE {is_admission} AND last_day::BIGINT - day > {_LONG_DAYS} AND NOT is_never(last_day)
        QUALIFY dense_rank() OVER (PARTITION BY place, last_day ORDER BY person) > {_BY_CHANCE}"""
