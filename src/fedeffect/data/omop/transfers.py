"""Decides, for each outcome by itself, which of its episodes only continue a stay."""

from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.matches import in_sets
from fedeffect.data.omop.stays import Kinds, outcomes_like
from fedeffect.data.omop.vocabulary import Resolved
from fedeffect.study.omop.criteria.base import merged
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.domains import DOMAINS

_VISIT = DOMAINS.index("visit")
_ALWAYS = -(2**40)


def follow_matches(engine: Engine, design: Design, resolved: Resolved, kinds: Kinds | None) -> None:
    """Makes the view `cohort_matches`, of each row's `matches` up to the end of its follow-up.

    One that `is_transfer` is no outcome, though a lookback still reads it. A `next` set has only what comes
    after the entry episode.
    """
    _find_transfers(engine, design, resolved, kinds)
    rows, is_next = "cohort", "true"
    if design.nexts:
        is_entry = in_sets(design, design.arms[:1])
        entries = merged(f"SELECT person, day AS first_day, last_day FROM matches WHERE {is_entry}", "(-1)")
        engine.run(  # what is no outcome for any of her rows must not be accounted for as one
            f"""CREATE TEMP TABLE entry_ends AS SELECT person, day0, greatest(last_day, discharged) AS ended
            FROM starts JOIN ({entries}) USING (person) LEFT JOIN discharges USING (person, day0)
            WHERE day0 BETWEEN first_day AND last_day;
            DELETE FROM matches USING (SELECT person, min(ended) AS ended FROM entry_ends GROUP BY ALL) e
            WHERE {in_sets(design, design.nexts)} AND matches.person = e.person AND day <= ended"""
        )
        rows = "(FROM cohort JOIN entry_ends USING (person, day0))"
        is_next = f"NOT {in_sets(design, design.nexts)} OR day > ended"
    engine.run(
        f"""CREATE TEMP VIEW cohort_matches AS
        SELECT *, coalesce(since <= day0 AND day0 < day, false) AS is_transfer
        FROM (
            FROM matches LEFT JOIN transfers USING (place, person, day, concept)
                LEFT JOIN completions USING (place, person, day)
        ) JOIN {rows} USING (person)
        WHERE day <= day0 + at_risk AND ({is_next})"""
    )


def _find_transfers(engine: Engine, design: Design, resolved: Resolved, kinds: Kinds | None) -> None:
    """Fills `transfers`. Each is one for the rows whose day 0 is on or after `since`, and before its `day`.

    No visit of the entry stay is an outcome, and of any later stay only the first that the outcome has.
    """
    engine.run(
        "CREATE TEMP TABLE transfers AS SELECT place, person, day, concept, last_day AS since "
        "FROM matches LIMIT 0"
    )
    judged = outcomes_like(kinds, design, resolved) if kinds else {}
    for stays in sorted({*judged.values()}):
        assert kinds
        own = in_sets(design, (name for name in judged if judged[name] == stays))
        engine.run(
            f"""INSERT INTO transfers FROM (
                SELECT place, person, day, concept, CASE
                    WHEN row_number() OVER (PARTITION BY place, person, first_day ORDER BY day, concept) > 1
                        THEN {_ALWAYS}
                    WHEN day > first_day THEN first_day
                END AS since
                FROM (
                    SELECT DISTINCT place, person, day, concept FROM matches
                    WHERE {own} AND domain = {_VISIT} AND NOT list_contains($excluded::BIGINT[], concept)
                ) JOIN {stays} USING (person) WHERE day BETWEEN first_day AND last_day
            ) WHERE since NOTNULL""",
            excluded=sorted(kinds.excluded),
        )
    engine.run("DROP TABLE stays; DROP TABLE hospital_stays")
