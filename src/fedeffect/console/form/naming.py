"""Keeps a draft's names true. As in a series, a label goes when what it names changes."""

import re
from collections.abc import Iterator
from dataclasses import dataclass

from fedeffect.console.form import concepts
from fedeffect.console.form.fields import Texts
from fedeffect.console.form.values import Document, Faults
from fedeffect.study.meanings import meanings, outdated, subjects, table_in

_DEFINING = ("treatment", "outcome", "cohort", "estimand", "follow_up", "new_users", "entry", "sites")
"""The keys whose words and numbers a title may repeat."""
_OPERATORS = {"and", "or", "not", "in", "is", "null", "between", "of", "to", "the", "with"}
_PERIOD = re.compile(r"(?<![a-z])(day|week|month|year|annual)", re.IGNORECASE)


@dataclass(frozen=True)
class Naming:
    document: Document
    """The study as it was when its names were last known to fit."""

    def without_outdated(self, texts: Texts, document: Document) -> tuple[Texts, Faults]:
        """The form, which holds `document`, without the names that no longer fit; and a word on each."""
        cleared = {control: texts[control] for control in self._outdated(texts, document)}
        notices = {
            control: f"“{text}” was cleared, since you changed what it names. Type it again if it still fits."
            for control, text in cleared.items()
        }
        kept = {control: text for control, text in texts.items() if control not in cleared}
        return kept, notices | dict(self._redefined(texts, document))

    def _outdated(self, texts: Texts, document: Document) -> Iterator[str]:
        title = texts.get("title", "")
        is_as_it_was = title == self.document.get("title")
        labels, named = table_in(self.document, "labels"), subjects(self.document)
        for key in sorted(outdated(meanings(self.document), document)):
            if not named[key]:  # the label came before its subject
                continue
            if labels.get(key) and texts.get(f"labels.{key}") == labels[key]:
                yield f"labels.{key}"
            if is_as_it_was and any(_says(title, name) for name in (named[key], labels.get(key))):
                yield "title"
        if any(_words(title) & _lost(self.document.get(key), document.get(key)) for key in _DEFINING):
            yield "title"
        if _words(title) & _lost(_arms(self.document), _arms(document)):
            yield "title"
        before, now = (table_in(each, "follow_up").get("horizon") for each in (self.document, document))
        if is_as_it_was and before != now and _PERIOD.search(title) and not _words(title) & _words(now):
            yield "title"

    def _redefined(self, texts: Texts, document: Document) -> Iterator[tuple[str, str]]:
        """Only the analyst can name ids or a condition that she has typed."""
        before, now = table_in(self.document, "concepts"), table_in(document, "concepts")
        for name, prefix in concepts.defined("concepts", texts).items():
            if (members := _members(before.get(name))) and members != _members(now.get(name)):
                yield (
                    f"{prefix}name",
                    f"You changed what “{name}” includes. Rename it, unless that still fits.",
                )
        for table in ("subgroups", "arms", "derived", "lookbacks", "measures"):
            before, now = table_in(self.document, table), table_in(document, table)
            for name, prefix in concepts.defined(table, texts).items():
                was, becomes = before.get(name), now.get(name)
                is_changed = was and "".join(str(was).split()) != "".join(str(becomes).split())
                if is_changed and (table in ("subgroups", "arms") or _words(name) & _lost(was, becomes)):
                    yield (
                        f"{prefix}name",
                        f"You changed what “{name}” means. Rename it, unless that still fits.",
                    )


def _words(value: object) -> set[str]:
    """The words and numbers in a text, or in the values of a table."""
    if isinstance(value, dict | list | tuple):
        return set().union(*map(_words, value.values() if isinstance(value, dict) else value))
    text = f"{value:g}" if isinstance(value, float) else str("" if value is None else value)
    return {*re.findall(r"\d+(?:\.\d+)?|[^\W\d_]+", text.casefold())} - _OPERATORS


def _lost(before: object, now: object) -> set[str]:
    """The words and numbers that a setting no longer has."""
    if isinstance(before, dict) and isinstance(now, dict):
        return set().union(*(_lost(value, now.get(key)) for key, value in before.items()))
    return _words(before) - _words(now)


def _arms(document: Document) -> object:
    """The names of a flat screen's arms, with any conditions."""
    arms = document.get("arms")
    return [*arms.items()] if isinstance(arms, dict) else arms


def _says(title: str, name: object) -> bool:
    def words(text: str) -> str:
        return " ".join(["", *re.findall(r"[^\W_]+", text.casefold()), ""])

    return bool(name) and words(str(name)) in words(title)


def _members(given: object) -> set[str]:
    keys = given if isinstance(given, dict) else {"include": given}
    ids = re.findall(r"\d+", str([keys.get("include"), keys.get("include_only")]))
    return {*ids, "death"} if keys.get("death") else {*ids}
