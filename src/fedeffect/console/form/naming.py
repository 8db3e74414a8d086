"""Keeps a draft's names true. As in a series, a label goes when what it names changes."""

import re
from collections.abc import Iterator
from dataclasses import dataclass

from fedeffect.console.form import concepts
from fedeffect.console.form.fields import Texts
from fedeffect.console.form.values import Document, Faults
from fedeffect.study.meanings import meanings, outdated, subjects, table_in


@dataclass(frozen=True)
class Naming:
    document: Document
    """The study as it was when its names were last known to fit."""
    inherited_title: str

    def without_outdated(self, texts: Texts, document: Document) -> tuple[Texts, Faults]:
        """The form, which holds `document`, without the names that no longer fit; and a word on each."""
        cleared = {control: texts[control] for control in self._outdated(texts, document)}
        notices = {
            control: f"“{text}” was cleared, since you changed what it names. Type it again if it still fits."
            for control, text in cleared.items()
        }
        kept = {control: text for control, text in texts.items() if control not in cleared}
        return kept, notices | dict(self._redefined_sets(texts, document))

    def _outdated(self, texts: Texts, document: Document) -> Iterator[str]:
        labels, named = table_in(self.document, "labels"), subjects(self.document)
        for key in sorted(outdated(meanings(self.document), document)):
            if not named[key]:  # the label came before its subject
                continue
            if labels.get(key) and texts.get(f"labels.{key}") == labels[key]:
                yield f"labels.{key}"
            is_in_title = any(_says(self.inherited_title, name) for name in (named[key], labels.get(key)))
            if is_in_title and texts.get("title") == self.inherited_title:
                yield "title"

    def _redefined_sets(self, texts: Texts, document: Document) -> Iterator[tuple[str, str]]:
        """Only the analyst can name ids that she has typed."""
        before, now = table_in(self.document, "concepts"), table_in(document, "concepts")
        for name, prefix in concepts.defined("concepts", texts).items():
            if (members := _members(before.get(name))) and members != _members(now.get(name)):
                yield (
                    f"{prefix}name",
                    f"You changed what “{name}” includes. Rename it, unless that still fits.",
                )


def _says(title: str, name: object) -> bool:
    def words(text: str) -> str:
        return " ".join(["", *re.findall(r"[^\W_]+", text.casefold()), ""])

    return bool(name) and words(str(name)) in words(title)


def _members(given: object) -> set[str]:
    keys = given if isinstance(given, dict) else {"include": given}
    ids = re.findall(r"\d+", str([keys.get("include"), keys.get("include_only")]))
    return {*ids, "death"} if keys.get("death") else {*ids}
