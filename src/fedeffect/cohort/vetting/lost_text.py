"""Refuses a test of a code's text, where the site has lost its zeros or its point, and the answer differs."""

import re
from collections.abc import Callable, Sequence

import numpy as np

from fedeffect.cohort.vetting.inquiry import Inquiry, asking
from fedeffect.dictionary.lines import add, line
from fedeffect.disclosure.decisions import always_enough, is_enough, patients_among
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.study import codes
from fedeffect.study.conditions import COMPARISONS, Test, places_like
from fedeffect.study.formulas import spelt
from fedeffect.study.roles import every_test, formulas
from fedeffect.study.table import Labels, Table, spans
from fedeffect.support import checkpoints

Doubts = Callable[[Test, Sequence[str]], list[bool]]
"""For each of a column's codes, whether the test's answer is in doubt."""

_BOTH_SPELLINGS = "Name both spellings in the condition, or recode them in the site's mapping."
_CODE = re.compile(r"([a-z]\d{2,3}|\d{3})\.?[a-z\d*?]+")  # an ICD code or a pattern, beyond its category


def check(inquiry: Inquiry) -> None:
    question, table, limits = inquiry.question, inquiry.table, inquiry.limits
    own, tests = table.kinds.keys() - formulas(question).keys(), dict[str, list[Test]]()
    for test in dict.fromkeys(test for _, test in every_test(question)):
        if inquiry.entry(test.column).checked:
            continue
        if test.column in own and test.is_of_text and test.operator != "blank":
            tests.setdefault(test.column, []).append(test)
    for column, every in tests.items():
        _check_points([test for test in every if test.operator[0] not in "<>"], table, limits)
        of_column = [test for test in every if test.operator not in ("=", "in")]
        likes = [test for test in of_column if test.operator == "like"]
        orders = [test for test in of_column if test.operator != "like" and table.kinds[column] == "number"]
        if _are_doubtful(_order_differs, orders, table, limits):
            raise NotEstimable(
                f"Column {column!r} holds numbers here, which do not sort as the quoted text beside them "
                "does. Write a number without quotes. If they are codes, "
                f"{add(line(column, 'type', 'code'))}."
            )
        if _are_doubtful(_zeros_matter, likes, table, limits):
            finding = (
                "holds codes that seem to have lost zeros at their start or end, on which a LIKE depends"
            )
            remedy = "Export them as text, with their zeros, or list the codes with IN."
            raise asking(column, finding, remedy, "checked", True)
        if table.kinds[column] == "text":
            _check_leading_zeros([test for test in every if test.operator in ("=", "in")], table, limits)


def _check_leading_zeros(tests: Sequence[Test], table: Table, limits: Limits) -> None:
    """With no point to fix its width, 4111 may be 04111 without its zero, or a code of its own."""
    named = {str(each) for test in tests for each in test.constants}
    short = {text.lstrip("0") or "0" for text in named if text.isdigit()} - named

    def doubts(_: Test, levels: Sequence[str]) -> list[bool]:
        return [level in short for level in levels]

    if short and _are_doubtful(doubts, tests, table, limits):
        finding = "has codes that differ from the study's only by zeros at the start"
        raise asking(tests[0].column, finding, _BOTH_SPELLINGS, "checked", True)


def _check_points(tests: Sequence[Test], table: Table, limits: Limits) -> None:
    """Refuses I509 where the study names only I50.9, and the reverse."""
    spellings = [(test.operator, str(each)) for test in tests for each in test.constants]
    named = {
        has_point: [
            (operator, text.replace(".", "")) for operator, text in spellings if _is_code(text, has_point)
        ]
        for has_point in (False, True)
    }

    def doubts(_: Test, levels: Sequence[str]) -> list[bool]:
        exact = set(codes.among([text for _, text in spellings], tuple(levels)))
        found = exact | _matching(levels, spellings)
        if not _have_points(levels):
            pointless = _matching(levels, named[True])
            return [level not in found and level in pointless for level in levels]
        # Among numerals with points, 4280 may be a code or an amount of its own.
        pointless = _matching([level.replace(".", "") for level in levels], named[False])
        is_none_found = found.isdisjoint(levels)
        return [
            level not in found
            and (level[0].isalpha() or is_none_found)
            and _is_code(level, True)
            and level.replace(".", "") in pointless
            for level in levels
        ]

    about = "points", [*map(spelt, tests)]
    if any(named.values()) and _are_doubtful(doubts, tests[:1], table, limits, about):
        finding = "has codes that differ from the study's only by a point"
        raise asking(tests[0].column, finding, _BOTH_SPELLINGS, "checked", True)


def _is_code(text: str, has_point: bool) -> bool:
    return bool(_CODE.fullmatch(text)) and ("." in text) == has_point


def _matching(levels: Sequence[str], spellings: Sequence[tuple[str, str]]) -> set[str]:
    """It may hold texts that are not among the levels."""
    ordered, found = sorted(levels), set[str]()
    for operator, text in spellings:
        found.update((ordered[at] for at in places_like(text, ordered)) if operator == "like" else [text])
    return found


def _are_doubtful(
    doubts: Doubts, tests: Sequence[Test], table: Table, limits: Limits, any_text: object = None
) -> bool:
    """Only text that may have been numbers is doubted, unless `any_text` names the decision."""
    if not tests or table.kinds[column := tests[0].column] not in ("number", "text"):
        return False
    patients, known, marked = 0, None, np.zeros(0, bool)
    for start, stop in spans(table):
        if isinstance(values := table.read(column, start, stop), Labels):
            if not any_text and not codes.are_spelt_numbers(values.levels):
                return False
            levels, places = values.levels, values.codes.astype(np.intp)
        else:
            numbers, places = np.unique(values, return_inverse=True)
            levels = tuple(map(codes.as_text, numbers[~np.isnan(numbers)]))
        if levels != known:
            known, marked = levels, np.any([[*doubts(test, levels), False] for test in tests], 0)
        patients += patients_among(marked[places], table.keys(start, stop))
        if patients >= always_enough(limits):
            break
    return is_enough(patients, limits, "lost text", any_text or [*map(spelt, tests)])


def _order_differs(test: Test, levels: Sequence[str]) -> list[bool]:
    compare, text = COMPARISONS[test.operator], str(test.constants[0])
    number, whole = codes.as_number(text), _padded(levels) if _have_points(levels) else levels
    return [
        compare(level, text) == compare(padded, text) != compare(codes.as_number(level), number)
        for level, padded in zip(levels, whole, strict=True)
    ]


def _zeros_matter(test: Test, levels: Sequence[str]) -> list[bool]:
    numerals = [level for level in levels if codes.is_numeral(level)]
    has_points, doubts = _have_points(numerals) or "." in str(test.constants[0]), {}
    for level, padded in zip(numerals, _padded(numerals), strict=True):
        endings = ("", "0") if "." in level else ("", ".0", ".00") if has_points else ("",)
        checkpoints.check()
        restored = any(test.matches(padded + ending) for ending in endings)
        doubts[level] = restored != test.matches(level) and (restored or has_points)
    return [doubts.get(level, False) for level in levels]


def _have_points(levels: Sequence[str]) -> bool:
    """Codes with a point have one width before it. Others may differ in width, as 436 and 42731 do."""
    return any("." in level for level in levels)


def _padded(levels: Sequence[str]) -> list[str]:
    """With the zeros that would give all one width before the point."""
    widths = [len(level.partition(".")[0]) for level in levels]
    most = max(widths, default=0)
    return ["0" * (most - width) + level for level, width in zip(levels, widths, strict=True)]
