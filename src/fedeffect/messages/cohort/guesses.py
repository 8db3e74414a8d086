"""The guesses about a column, from its description. A site drafts them, and a study lists its own."""

from collections.abc import Iterator
from typing import Literal

from fedeffect.dictionary.declarations import Declaration
from fedeffect.dictionary.guesses import Guess
from fedeffect.dictionary.lines import dotted
from fedeffect.messages.cohort.description import FEW_VALUES, Description, Kind

Doubt = Literal["lacking", "blanks", "constant", "unit"]


def doubts(own: Description | None, declared: Declaration) -> Iterator[Doubt]:
    """What the hospital has yet to declare. `own` is None for a column that it does not offer."""
    if declared.is_lacking:
        return
    if own is None or own.kind == Kind.BLANK:
        if not (own and declared.blank):
            yield "lacking"
        return
    if own.blanks and not declared.blank:
        yield "blanks"
    if not (own.blanks or declared.values) and _has_one_value(own):
        yield "constant"
    elif own.kind == Kind.NUMBER and not declared.unit and not 0 < len(own.levels) <= FEW_VALUES // 2:
        yield "unit"


def _has_one_value(own: Description) -> bool:
    return own.is_constant if own.kind == Kind.NUMBER else sum(map(bool, own.levels.values())) == 1


def guess(column: str, doubt: Doubt) -> Guess:
    key, value, sentence = {
        "lacking": ("values", None, f"Column {column!r} has no values. It may or may not guide treatment."),
        "blanks": ("blank", "unknown", f"A blank in {column!r} is taken as unknown, and not as no or never."),
        "constant": (
            "values",
            "checked",
            f"Column {column!r} has one value, which is taken to be true.",
        ),
        "unit": ("unit", None, f"Column {column!r} is taken to be in the same unit at every hospital."),
    }[doubt]
    return Guess(setting=dotted("declared", column, key), value=value, sentence=sentence, column=column)
