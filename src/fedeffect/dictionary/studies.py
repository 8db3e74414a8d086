"""Checks a study against the dictionary and the columns that sites offer, before any site does work."""

from collections.abc import Collection

from fedeffect.dictionary.lines import add, line
from fedeffect.dictionary.model import NOTHING_DECLARED, Dictionary, Entry
from fedeffect.study.check import Catalog, Offer, UnknownValue, check_columns
from fedeffect.study.codes import among, as_text
from fedeffect.study.model import Question, StudyError
from fedeffect.study.roles import every_test, uses

_AT_BASELINE = ("covariate", "modifier", "cohort", "subgroup")


def entries_for(question: Question, dictionary: Dictionary) -> Dictionary:
    """The part of the dictionary that a study keeps. A design defines its own columns, so it keeps none."""
    if not question.intake.is_mapped:
        return NOTHING_DECLARED
    return dictionary.about(column for _, column in uses(question))


def check_study(question: Question, catalog: Catalog, dictionary: Dictionary) -> None:
    if not question.intake.is_mapped:  # parsing has checked its columns
        return
    declared = {
        column: _as_declared(catalog[column], entry)
        for column, entry in dictionary.columns.items()
        if column in catalog
    }
    try:
        check_columns(question, {**catalog, **declared})
        _check_levels(question, dictionary)
    except UnknownValue as error:
        levels = line(error.column, "levels", sorted(error.levels | error.unknown))
        if dictionary.entry(error.column).levels:
            raise StudyError(f"{error} If the dictionary is wrong, change its line to `{levels}`.") from None
        raise StudyError(f"{error} If it is a rare or new value, {add(levels)}.") from None
    _check_roles(question, dictionary)


def _as_declared(offers: Collection[Offer], entry: Entry) -> Collection[Offer]:
    holds_text = entry.is_coded or any(offer.kind == "text" for offer in offers)
    if entry.levels and holds_text:
        return [Offer("text", tuple(sorted(entry.named_levels)), complete=True)]
    if entry.type == "code" or (entry.is_coded and all(offer.kind != "text" for offer in offers)):
        return [Offer("text")]
    return offers


def _check_levels(question: Question, dictionary: Dictionary) -> None:
    """Declared levels are all that there are, so no member of a list is merely rare."""
    for _, test in every_test(question):
        levels = dictionary.entry(test.column).named_levels
        if levels and test.operator in ("=", "in"):
            named = [each if isinstance(each, str) else as_text(each) for each in test.constants]
            if unknown := [each for each in among(named, tuple(sorted(levels))) if each not in levels]:
                raise UnknownValue(test.column, unknown, levels)


def _check_roles(question: Question, dictionary: Dictionary) -> None:
    for role, column in uses(question):
        if role in _AT_BASELINE and dictionary.entry(column).recorded == "after":
            raise StudyError(
                f"The dictionary says that {column!r} is recorded after treatment begins. Using it as the "
                f"study's {role} would bias the effect."
            )
    for _, test in every_test(question):
        if test.operator == "blank" and dictionary.entry(test.column).blank == "zero":
            raise StudyError(
                f"The dictionary says that a blank in {test.column!r} is zero, so it is never NULL. Compare "
                "it with 0."
            )
