"""Finds when treatment stops or is switched, from what is known on each day.

An arm that looks ahead, as by `min_days`, has a later episode only if the patient then lives. So time on
treatment goes by its *courses*: the episodes that it would have without the criteria that look ahead. The
table `courses (place, person, ...)` has the columns of `matches`.
"""

from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.episodes import EPISODE, SiteScope
from fedeffect.study.omop.criteria.base import merged, whole
from fedeffect.study.omop.criteria.nested import AnyOf, Chain
from fedeffect.study.omop.criteria.sources import Of
from fedeffect.study.omop.criteria.steps import Limit
from fedeffect.study.omop.design import Design


def _with_courses(design: Design) -> set[str]:
    arms = design.arms if design.new_users and design.new_users.on_treatment else ()
    return {name for name in design.definitions.with_origins(arms) if design.definitions.days_ahead(name)}


def find_courses(engine: Engine, scope: SiteScope, design: Design, name: str) -> None:
    """Of a set whose own records are still among the `matches`, after those of the sets that it rests on."""
    names = _with_courses(design)

    def query(chain: Chain) -> str:
        source, *steps = chain
        if isinstance(source, AnyOf):
            rows = " UNION ALL BY NAME ".join(f"({query(part)})" for part in source.parts)
        elif isinstance(source, Of) and source.concepts in names - {name}:
            rows = whole(f"SELECT {EPISODE} FROM courses WHERE place = {scope.places[source.concepts]}")
        else:
            rows = source.query("", scope)
        for step in steps:
            reads = (read for read in step.reads(design.definitions.reads) if read.role != "exit")
            if not (isinstance(step, Limit) or any(read.days[1] > 0 for read in reads)):
                rows = step.query(f"({rows})", scope)
        return rows

    if name in names:
        episodes = query(design.concepts[name].criteria(name))
        engine.run(f"INSERT INTO courses SELECT {scope.places[name]}, {EPISODE} FROM ({episodes})")


def end_treatment(engine: Engine, design: Design) -> None:
    """Makes `ends (person, stopped)`, with the last day on treatment, from `starts` and `exposures`.

    An outcome on the day of a switch counts, since it may be the reason.
    """
    if not (rule := design.new_users and design.new_users.on_treatment):
        engine.run("CREATE TEMP TABLE ends (person BIGINT, stopped BIGINT)")
        return
    definitions, parts = design.definitions, []
    for name, is_first in zip(design.arms, (True, False), strict=True):
        wait = ahead = definitions.days_ahead(name)
        episodes = f"(FROM exposures WHERE is_first = {is_first})"
        if ahead:
            wait += definitions.longest_gap(definitions.with_operands([name])) or 0
            parts.append(
                f"""SELECT person, {is_first} AS is_first, day, last_day, NULL::BIGINT AS known
                FROM courses WHERE place = {design.places([name])[0]}"""
            )
        parts.append(f"SELECT person, is_first, day, last_day, day + {wait:d} AS known FROM {episodes}")
    own = """SELECT person, greatest(day, day0) AS first_day, last_day FROM taken
        WHERE is_own AND (known IS NULL OR known = day OR day = day0)"""
    engine.run(  # a course that both arms have, such as a stent, is no switch until it is known to be one
        f"""CREATE TEMP TABLE ends AS WITH taken AS (
            SELECT *, is_first = treated AS is_own FROM ({" UNION ALL ".join(parts)})
            JOIN starts USING (person)
        ), switches AS (
            SELECT person, min(day) AS switched FROM (
                SELECT person, day FROM taken WHERE NOT is_own AND day > day0 AND known IS NULL
                EXCEPT SELECT person, day FROM taken WHERE is_own
                UNION ALL SELECT person, known FROM taken WHERE NOT is_own AND day > day0
            ) GROUP BY person
        )
        SELECT person, least(last_day + $lag, CASE WHEN $censors THEN switched END) AS stopped
        FROM ({merged(own, "$gap")}) JOIN starts USING (person) LEFT JOIN switches USING (person)
        WHERE first_day = day0""",
        gap=rule.gap_days,
        lag=rule.lag_days,
        censors=rule.censor_at_switch,
    )
