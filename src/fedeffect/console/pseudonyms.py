"""Hides hospitals' names in a report: in tables and plots, in warnings, and in the analyst's own words."""

import re
from functools import cache
from typing import Any, TypeVar

import msgspec

from fedeffect.estimation.estimate.types import Estimate

T = TypeVar("T")

_NAME_FIELDS = {"site", "sites", "omitted", "required", "waiting_for", "extract_dates"}
_SENTENCE_FIELDS = {"warnings", "sentence", "reason", "whole_network_assumes"}
_CODE_FIELDS = {"status", "state", "verdict", "events", "outcome_type", "study", "digest", "round", "summary"}
_NUMBER_FIELDS = {"weights"}


class Pseudonyms:
    """The largest site is "Site 1". Alphabetical numbers would give the names away.

    Every text is searched unless its field is known to hold a code, so a new field is hidden by default.
    """

    def __init__(self, estimate: Estimate) -> None:
        by_size = sorted(estimate.sites, key=lambda site: -(site.rows or site.expected_rows or 0))
        self._aliases = {site.site: f"Site {rank}" for rank, site in enumerate(by_size, start=1)}
        self._loose = {_letters(name): alias for name, alias in self._aliases.items()}
        names = sorted(self._aliases, key=len, reverse=True)
        # Our sentences quote a name. Bare, "7" or "a" is more likely a count or an article.
        words = [name for name in names if len(_letters(name)) > 1 and not _letters(name).isdigit()]
        quoted = "'(?P<quoted>{})'".format("|".join(map(re.escape, names)))
        as_written = "|".join(map(re.escape, words)) or "(?!)"
        any_spelling = (
            "|".join(r"[\W_]{0,2}".join(map(re.escape, _letters(name))) for name in words) or "(?!)"
        )
        as_a_level = f"(?<== )(?i:{any_spelling})"  # "country = uk"; levels are in lower case
        self._in_sentences = re.compile(rf"{quoted}|(?<![^\W_])(?:{as_written}|{as_a_level})(?![^\W_])")
        self._in_free_text = re.compile(rf"{quoted}|(?<![^\W_])(?i:{any_spelling})(?![^\W_])")
        self._text = cache(self._text)  # type: ignore[method-assign]

    def apply(self, value: T, field: str = "") -> T:
        """A copy of `value` in which no site is named."""
        hidden: Any = value
        if field in _CODE_FIELDS or field in _NUMBER_FIELDS:
            return value
        if isinstance(value, str):
            hidden = self._text(value, field)
        elif isinstance(value, tuple):
            hidden = tuple(self.apply(item, field) for item in value)
        elif isinstance(value, dict):
            hidden = {self.apply(key, field): self.apply(item) for key, item in value.items()}
        elif isinstance(value, msgspec.Struct):
            parts = {name: self.apply(getattr(value, name), name) for name in value.__struct_fields__}
            hidden = msgspec.structs.replace(value, **parts)
        return hidden

    def _text(self, text: str, field: str) -> str:
        if field in _NAME_FIELDS:
            return self._aliases.get(text, "another site")
        pattern = self._in_sentences if field in _SENTENCE_FIELDS else self._in_free_text
        return pattern.sub(self._alias, text)

    def _alias(self, match: re.Match[str]) -> str:
        name = match["quoted"] or match[0]
        return self._aliases.get(name) or self._loose.get(_letters(name), "a site")


def _letters(name: str) -> str:
    """What is left of "St. Mary's" and of "st_marys" alike."""
    return "".join(filter(str.isalnum, name)).lower()
