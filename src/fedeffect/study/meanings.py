"""What each of a study's labels names, so that no label outlives it. Series and the form share this rule.

A document here is unchecked, and may be half written.
"""

from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import Any

from fedeffect.study.formulas import names
from fedeffect.study.grammar import and_terms, folded_condition, parse_formula
from fedeffect.study.model import StudyError
from fedeffect.study.screens import Document
from fedeffect.study.table import fold

Meanings = dict[str, object]
"""By key of [labels]. Two are equal if they are defined alike."""


def meanings(document: Document) -> Meanings:
    if document.keys() & {"new_users", "entry"}:
        found: Meanings = {label: _concepts(document, name) for label, name in subjects(document).items()}
        if document.get("measures"):
            found["outcome"] = found["outcome_unit"] = _measures(document, subjects(document)["outcome"])
        return found
    found = {label: _formulas(document, text) for label, text in subjects(document).items()}
    found["control"] = (found["treated"], [*_bounds_on_arms(document)])
    return found


def subjects(document: Document) -> dict[str, str]:
    """By label, the column, condition or concept set that it stands for."""
    drugs = table_in(document, "new_users")
    treatment = table_in(document, "entry").get("treatment", document.get("treatment"))
    found = {
        "treated": drugs.get("target", treatment),
        "control": drugs.get("comparator", treatment),
        "outcome": document.get("outcome"),
        "outcome_unit": document.get("outcome"),
        "time_unit": table_in(document, "follow_up").get("time"),
    }
    return {label: str(text or "") for label, text in found.items()}


def outdated(before: Meanings, document: Document) -> set[str]:
    """The labels whose meaning is no longer what it was."""
    now = meanings(document)
    return {label for label, meaning in before.items() if meaning != now[label]}


def table_in(document: Document, key: str) -> Mapping[str, Any]:
    found = document.get(key)
    return found if isinstance(found, dict) else {}


def _concepts(document: Document, name: str) -> object:
    """A set's content, which does not change when it is renamed, or written as a table."""
    sets = {fold(each): given for each, given in table_in(document, "concepts").items()}

    def content(name: object) -> dict[str, object]:
        given = sets.get(fold(str(name)))
        keys = given if isinstance(given, dict) else {"include": given}
        return {
            key: {*map(str, value)} if isinstance(value, list | tuple) else value
            for key, value in keys.items()
            if value
        }

    own = content(name)
    return own | {"during": content(own.get("during", ""))}


def _measures(document: Document, text: str) -> object:
    """The text, and each measure behind it with the content of its set."""
    behind = _formulas(document, text)
    read = [each for name, each in table_in(document, "measures").items() if fold(name) in behind]
    tables = (each for each in read if isinstance(each, dict))
    return behind, [each | {"concepts": _concepts(document, each.get("concepts", ""))} for each in tables]


def _formulas(document: Document, text: str) -> dict[str, str]:
    """The text and each column behind it, with the formulas of those that are derived."""
    derived = {fold(name): str(formula) for name, formula in table_in(document, "derived").items()}
    found: dict[str, str] = {}
    waiting = [text]
    while waiting:
        for name in _columns(waiting.pop(), derived) - found.keys():
            found[name] = _normal(derived.get(name, ""))
            waiting.append(found[name])
    return {_normal(text): ""} | found


def _bounds_on_arms(document: Document) -> Iterator[dict[str, str]]:
    """The controls are the rest of the cohort, so a criterion on the treatment's columns defines them."""
    treatment = _formulas(document, subjects(document)["treated"])
    with suppress(StudyError):
        for term in and_terms(str(document.get("cohort") or "")):
            if (read := _formulas(document, term)).keys() & treatment.keys():
                yield read


def _columns(text: str, derived: Mapping[str, str]) -> set[str]:
    if fold(text) in derived:
        return {fold(text)}
    with suppress(StudyError):
        return {*map(fold, names(parse_formula(text)))}
    return set()


def _normal(text: str) -> str:
    with suppress(StudyError):
        return folded_condition(text)
    return fold(text)
