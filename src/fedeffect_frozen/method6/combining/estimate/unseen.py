"""Finds the profiles for which a study has no effect, since it saw no such patients."""

from collections.abc import Iterator, Sequence

import numpy as np

from ...combining.transfer.evidence import median
from ...exact.maths import Floats, normal_quantile
from ...messages.cohort.description import NORMAL_SCORES
from ...messages.cohort.encoding import Category, Number, SourceColumn
from ...messages.learner.problem import CODE_LIMIT, CODE_UNIT
from ...messages.pooled import PooledScore
from ...messages.protocol import Limits
from ...messages.request import header_of
from ...messages.score.effect_traits import LevelTrait
from ...study.codes import as_number
from ...study.conditions import Mask, Test, conjuncts
from ...study.dates import TEMPORAL
from ...study.derived import Formulas
from ...study.formulas import names
from ...study.grammar import parse_condition
from ...study.roles import condition_of, every_test, formulas, operands
from ...study.spelling import some_of
from ...study.table import Labels, Table, Values, is_blank, read_columns

_MOST_NAMED = 12
_ALIKE = frozenset(("1", "y", "yes", "t", "true")), frozenset(("0", "n", "no", "f", "false"))
_FOR_BLANK = frozenset(("none", "nil", "nat", "<na>", "missing", "-", "--", "?", "0"))
_TAIL = 8
"""A skewed source may lie so many times beyond its known range, since sites hide their extremes. A judgement:
codes for unknown and most other units lie further."""

Findings = Iterator[tuple[Mask, str]]


class PredictionError(ValueError):
    """The profiles or the site do not fit the study."""


def unlike_any_patient(request: PooledScore, profiles: Table, site_rows: Sequence[float]) -> Findings:
    """The profiles that the request alone shows to be outside the study."""
    margin = _margin(site_rows)
    yield from _values(request, profiles, margin)
    yield from _spellings(request, profiles)
    yield from _sources(request, profiles, margin)
    yield from _cohort(request, profiles)


def first_causes(profiles: int, findings: Findings) -> list[str | None]:
    causes: list[str | None] = [None] * profiles
    for rows, cause in findings:
        for row in np.flatnonzero(rows).tolist():
            causes[row] = causes[row] or cause
    return causes


def _margin(site_rows: Sequence[float]) -> int:
    """How far a profile may lie beyond a column's known range, in codes.

    Sites hide their most extreme values, so patients reach beyond that range: the more so, the smaller the
    sites. The margin ends where a normal column's codes would.
    """
    rows = median(np.array(site_rows, float))
    known = float(normal_quantile(1 - min(Limits().min_cell / rows, 0.5)))
    return CODE_LIMIT - round(CODE_UNIT * min(known, NORMAL_SCORES[-1]))


def _values(request: PooledScore, profiles: Table, margin: int) -> Findings:
    question = request.question
    in_subgroups = {name for text in question.subgroups.values() for name in parse_condition(text).columns()}
    sources = {each.values.name: each for each in header_of(request.message).source_columns}
    others = [each.values for name, each in sources.items() if name not in question.covariates]
    traits = request.features.traits if request.features else ()
    told_apart = {each.name: each.named for each in traits if isinstance(each, LevelTrait) and each.column}
    for column in (*request.encoding.columns, *others):
        is_modifier = column.name in question.modifiers
        if not (is_modifier or column.name in in_subgroups) or column.name not in profiles.kinds:
            continue
        values = profiles.read(column.name, 0, profiles.rows)
        if not column.blanks:
            yield is_blank(values), f"Column {column.name!r} is blank, as it was for no patient in the study."
        source = sources.get(column.name)
        if source and (source.is_open or source.temporal or column.name not in question.covariates):
            continue  # `_sources` judges its values
        if isinstance(column, Category):
            yield _other_levels(column, values, told_apart.get(column.name, len(column.levels)))
        elif not isinstance(values, Labels):
            yield _out_of_range(column, values, margin)


def _other_levels(column: Category, values: Values, named: int) -> tuple[Mask, str]:
    known = some_of(map(repr, column.levels[:named]), _MOST_NAMED)
    return (
        (column.positions(values) >= named) & ~is_blank(values),
        f"Column {column.name!r} has a value for which the study has no effect. It has one for {known}.",
    )


def _out_of_range(column: Number, values: Floats, margin: int) -> tuple[Mask, str]:
    (low, high), codes = column.bounds, column.encode(values)
    first, last = column.encode(np.array(column.bounds)).tolist()
    least, most = max(first - margin, -CODE_LIMIT), min(last + margin, CODE_LIMIT)
    known = f"{_about(low)} to {_about(high)}"
    below = (values < low) & ((codes <= least) | ((values < 0) & (low >= 0)))
    return (
        below | ((values > high) & (codes >= most)),
        f"Column {column.name!r} is far outside the study's range, which is about {known}.",
    )


def _about(value: float) -> str:
    """Three digits, or the whole number, as a year needs."""
    return f"{value:.0f}" if 1000 <= abs(value) < 1e15 else f"{value:.3g}"


def study_levels(request: PooledScore) -> dict[str, tuple[str, ...]]:
    """The named values of each category."""
    columns = (
        *(each.values for each in header_of(request.message).source_columns),
        *request.encoding.columns,
    )
    return {column.name: column.levels for column in columns if isinstance(column, Category)}


def _spellings(request: PooledScore, profiles: Table) -> Findings:
    """The profiles that spell yes or no unlike the study's tests, which would take it for the opposite."""
    tested: dict[str, set[object]] = {}
    for role, test in every_test(request.question):
        if role in ("modifier", "subgroup") and test.column in profiles.kinds and test.operator != "like":
            tested.setdefault(test.column, set()).update(test.constants)
    seen = study_levels(request)
    for name, constants in tested.items():
        values = profiles.read(name, 0, profiles.rows)
        for words in _ALIKE:
            if isinstance(values, Labels) and (spelt := sorted(words & constants)):
                unknown = words.difference(spelt, seen.get(name, ()))
                others = [at for at, level in enumerate(values.levels) if level in unknown]
                cause = f"Column {name!r} must be spelt as the study spells it, such as {spelt[0]!r}."
                yield np.isin(values.codes, others), cause


def _sources(request: PooledScore, profiles: Table, margin: int) -> Findings:
    """The profiles whose modifier or subgroup would be worked out from a value unlike any patient's.

    A blank is left to the formula. A date may be any date, since new patients come after the study.
    """
    question, roles = request.question, ("modifier", "subgroup")
    computed = {name for role, name in operands(question) if role in roles}
    for source in header_of(request.message).source_columns:
        if profiles.kinds.get(name := source.values.name) not in ("number", "text"):
            continue
        values = profiles.read(name, 0, profiles.rows)
        tests = [test for role, test in every_test(question) if role in roles and test.column == name]
        is_value_read = name in computed or any(test.operator != "blank" for test in tests)
        judged = ~(is_blank(values) | _asked_for(tests, profiles))
        for rows, cause in _unlike(source, values, margin if is_value_read else None):
            yield rows & judged, cause


def _asked_for(tests: list[Test], profiles: Table) -> Mask:
    """The profiles with a value that the study itself names, however rare it is."""
    found = np.zeros(profiles.rows, bool)
    for test in tests:
        if test.operator in ("=", "in", "like"):
            found |= test.evaluate(read_columns(profiles, [test.column], 0, profiles.rows)).holds
    return found


def _unlike(source: SourceColumn, values: Values, margin: int | None) -> Findings:
    """With no `margin`, a number may have any size."""
    column, name = source.values, source.values.name
    if source.is_open:
        words = _FOR_BLANK.difference(column.levels if isinstance(column, Category) else ())
        if isinstance(values, Labels):
            rows = np.isin(values.codes, [at for at, level in enumerate(values.levels) if level in words])
            yield rows, f"Column {name!r} has a word that seems to mean a blank. Leave the cell empty."
    elif isinstance(column, Category):
        yield _other_levels(column, values, len(column.levels))
    elif source.temporal:
        rows = np.ones(len(values), bool)
        if isinstance(values, Labels):
            rows = np.array([*(not _is_moment(each, source.temporal) for each in values.levels), False])
            rows = rows[values.codes]
        yield rows, f"Column {name!r} must be empty, or written as {TEMPORAL[source.temporal].form}."
    else:
        if isinstance(values, Labels):
            values = np.array([*map(as_number, values.levels), np.nan])[values.codes]
            yield np.isnan(values), f"Column {name!r} must be empty, or a number."
        if margin is not None:
            rows, cause = _out_of_range(column, values, margin)
            low, high = column.bounds
            in_tail = ((values > high) & (values < _TAIL * high)) | ((values < low) & (values > low / _TAIL))
            yield rows & ~(in_tail & _has_tails(column)), cause


def _has_tails(column: Number) -> bool:
    """Whether it is a skewed measurement or a count, and not a symmetric one or codes such as 1 and 2."""
    return len(column.knots) > 2 and (column.continuous or column.bounds[0] == 0)


def _is_moment(text: str, kind: str) -> bool:
    try:
        TEMPORAL[kind].parse(text)
    except ValueError:
        return False
    return True


def _cohort(request: PooledScore, profiles: Table) -> Findings:
    """The profiles that fail one of the cohort's conditions, of those that read the modifiers alone."""
    question = request.question
    if (text := question.cohort) is None:
        return
    given = _given_by(question.modifiers, formulas(question))
    for part in dict.fromkeys([*conjuncts(condition_of(question, text)), *conjuncts(parse_condition(text))]):
        if set(read := part.columns()) <= given.keys() & profiles.kinds.keys():
            modifiers = sorted({modifier for name in read for modifier in given[name]})
            yield (
                ~part.evaluate(read_columns(profiles, read, 0, profiles.rows)).holds,
                f"The study's cohort excludes such a value of {some_of(map(repr, modifiers), _MOST_NAMED)}.",
            )


def _given_by(modifiers: tuple[str, ...], derived: Formulas) -> dict[str, set[str]]:
    """The columns that the modifiers alone decide, each with the modifiers behind it."""
    given = {name: {name} for name in modifiers}
    for name, formula in derived.items():
        if given.keys() >= set(read := names(formula)):
            given.setdefault(name, {modifier for each in read for modifier in given[each]})
    return given
