"""Accounts for the values that an ATLAS definition compares, as `accounts` does for a plain set's."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from fedeffect.data.omop.accounts import Count, codes_for_unknown, readings
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.episodes import SiteScope
from fedeffect.data.omop.vocabulary import Resolved
from fedeffect.dictionary.fillers import MOST_MISREAD
from fedeffect.study.omop.criteria.base import Criterion, query_of
from fedeffect.study.omop.criteria.filters import Compare, Listed
from fedeffect.study.omop.criteria.sources import Records
from fedeffect.study.omop.design import Design

_MOST_UNITS = 8  # of one codeset, in which codes are sought; a judgement


def count_values(engine: Engine, design: Design, resolved: Resolved, scope: SiteScope) -> Iterator[Count]:
    """A code counts only if the definition would take it, and a blank only if it has no other use for one."""
    counted = {}
    for name in resolved.members:
        if cohort := design.concepts[name].cohort:
            tests: dict[Records, list[Sequence[Criterion]]] = defaultdict(list)
            for source, *steps in _chains(cohort.criteria):
                if isinstance(source, Records):
                    tests[source].append(steps)
            counted[name] = [
                _count(engine, scope, source, own)
                for source, own in tests.items()
                if any(map(_compares, own))
            ]
    uses = (
        each for each in readings(design, resolved.members) if each.days or each.concept_set in design.arms
    )
    for name, read, column in dict.fromkeys((each.concept_set, each.source, each.column) for each in uses):
        for patients, blank, misread in counted.get(read, ()):
            yield Count("blank values", name, blank, patients, column)
            yield Count("codes for unknown", name, misread, patients, column, MOST_MISREAD)


def _chains(chain: Sequence[Criterion]) -> Iterator[Sequence[Criterion]]:
    yield chain
    for inner in (inner for step in chain for inner in step.chains):
        yield from _chains(inner)


def _compares(steps: Sequence[Criterion]) -> list[Compare]:
    return [
        step
        for step in steps
        if isinstance(step, Compare) and step.field in ("value", "low_ratio", "high_ratio")
    ]


def _count(
    engine: Engine, scope: SiteScope, source: Records, tests: list[Sequence[Criterion]]
) -> tuple[int, int, int]:
    """The patients with such a record, with only blank values, and with a code that passes a test."""
    rows = query_of([source], scope)
    passes = []
    for steps in filter(_compares, tests):
        units = (step for step in steps if isinstance(step, Listed) and step.field == "unit")
        passes.append(" AND ".join(step.condition(scope) for step in (*_compares(steps), *units)))
    is_taken = f"(({') OR ('.join(passes)}))"
    common = engine.rows(
        f"""SELECT coalesce(unit, 0) AS own FROM {rows} WHERE {is_taken}
        GROUP BY own ORDER BY count(DISTINCT person) DESC, own LIMIT {_MOST_UNITS}"""
    )
    are_codes = ["false"]
    for (unit,) in common:
        has_unit = f"coalesce(unit, 0) = {unit:d}"
        codes = codes_for_unknown(engine, f"{rows} WHERE {has_unit}")
        are_codes.append(f"({has_unit} AND list_contains({codes}::DOUBLE[]::FLOAT[], value))")
    [(patients, valued, misread)] = engine.rows(
        f"""SELECT count(DISTINCT person), count(DISTINCT person) FILTER (value NOTNULL),
            count(DISTINCT person) FILTER ({is_taken} AND ({" OR ".join(are_codes)})) FROM {rows}"""
    )
    return patients, (patients - valued) * all(map(_compares, tests)), misread
