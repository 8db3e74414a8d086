"""Notes what rests on a later refill, in the sets that join their records across gaps.

Until that refill comes, nobody knows that the gap before it is a part of the episode. The tables are:

- `runs (place, person, first_day, last_day)`, of the days in a row that such a set's records cover;
- `completions (place, person, day, known)`, with the refill by which an episode came to count, if the last of
  its `min_days` lay in a gap, or it began in one of the set that it is `during`.
"""

from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.episodes import SiteScope
from fedeffect.study.omop.criteria.base import merged, query_of
from fedeffect.study.omop.criteria.steps import Merge
from fedeffect.study.omop.design import Design

TABLES = """CREATE TEMP TABLE runs AS SELECT place, person, last_day AS first_day, last_day FROM matches;
    CREATE TEMP TABLE completions AS SELECT place, person, day, last_day AS known FROM matches"""


def _joined(design: Design, name: str) -> list[str]:
    """Those among a set and its origins that have gaps, with the ones that others rest on first."""
    origins = design.definitions.with_origins([name])
    return [each for each in design.definitions.ordered if each in origins and design.concepts[each].gap_days]


def runs_of(design: Design, name: str) -> str | None:
    """What can follow FROM, or None if the set has no gaps."""
    places = design.places(_joined(design, name)[:1])
    return f"(FROM runs WHERE place = {places[0]})" if places else None


def find_runs(engine: Engine, scope: SiteScope, design: Design, name: str) -> None:
    """Of a set whose own records are still among the `matches`."""
    if not design.concepts[name].gap_days:
        return
    readers = [each for each in design.concepts if design.concepts[each].min_days]
    readers += [each.concepts for each in design.lookbacks.values() if each.take == "days"]
    readers += [each.during for each in design.concepts.values() if each.during]
    if name in design.definitions.with_origins(readers):
        chain = design.concepts[name].criteria(name)
        last = max((at for at, step in enumerate(chain) if isinstance(step, Merge)), default=len(chain))
        spans = f"SELECT person, day AS first_day, last_day FROM {query_of(chain[:last], scope)}"
        engine.run(f"INSERT INTO runs SELECT {scope.places[name]}, * FROM ({merged(spans, '0')})")


def find_completions(engine: Engine, scope: SiteScope, design: Design, name: str) -> None:
    """Of a set whose episodes have taken the place of its records."""
    origins = [design.concepts[each] for each in sorted(design.definitions.with_origins([name]))]
    needs = [(runs_of(design, each.during), 0) for each in origins if each.during]
    needs += [(runs_of(design, name), each.min_days - 1) for each in origins if each.min_days]
    if parts := [
        f"""SELECT own.person, day, first_day
        FROM (SELECT person, day, day + {days:d}::BIGINT AS due FROM {scope.episodes(name)}) own
        ASOF JOIN {runs} runs ON runs.person = own.person AND due <= last_day WHERE first_day > due"""
        for runs, days in needs
        if runs
    ]:
        engine.run(
            f"""INSERT INTO completions SELECT {scope.places[name]}, person, day, max(first_day)
            FROM ({" UNION ALL ".join(parts)}) GROUP BY person, day"""
        )
