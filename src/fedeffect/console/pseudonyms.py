"""Hides hospitals' names in a report: in tables and plots, in warnings, and in the analyst's own words."""

import random
import re
from collections.abc import Iterable, Iterator
from functools import cache
from typing import Any, TypeVar

import msgspec

from fedeffect.combining.estimate.types import Estimate, Omission
from fedeffect.console.spellings import Spellings, is_distinctive, letters
from fedeffect.wire.study_api import Member

T = TypeVar("T")

_NAME_SETS = {"omitted", "required", "waiting_for", "missed_planning", "only", "exclude"}
_NAME_FIELDS = {"site", "sites", "extract_dates", *_NAME_SETS}
_SENTENCE_FIELDS = {"warnings", "sentence", "reason", "whole_network_assumes"}
_CODE_FIELDS = {"status", "state", "verdict", "events", "outcome_type", "study", "digest", "round", "summary"}
_CODE_FIELDS |= {"series"}
_NUMBER_FIELDS = {"in_full", "factors"}
_SITE_LISTS = ("sites", "coverage")  # how a series' changes begin if they list sites
_LONG_NUMBER = 5  # digits; by judgement, a name with so many is no count, year or threshold
_SELDOM_A_PART = 5  # letters; by judgement, a name with so many seldom begins or ends a word by chance
_COMPOUND, _WORD = re.compile(r"\w+_\w+"), re.compile(r"\w+")
_QUOTATION = re.compile(r"(?<!\w)'.*?'(?!\w)")
_ALIASES = re.compile(r"(Site|other site) \d+(, (Site|other site) \d+)+")


def _in_order(aliases: Iterable[str]) -> list[str]:
    return sorted(aliases, key=lambda alias: (len(alias), alias))


class Pseudonyms:
    """Numbers sites by size, from "Site 1", since numbering them alphabetically would hint at their names.

    Every text is searched unless its field is known to hold a code, so a new field is hidden by default.
    """

    def __init__(
        self, *estimates: Estimate, others: Iterable[str] = (), members: Iterable[Member] = ()
    ) -> None:
        """`others` are sites that the estimates may not list, and `members` are those of a series."""
        sites = {site.site: site for estimate in reversed(estimates) for site in estimate.sites}
        by_size = sorted(sites.values(), key=lambda site: -(site.rows or site.expected_rows or 0))
        self._aliases = {site.site: f"Site {rank}" for rank, site in enumerate(by_size, start=1)}
        choices = (each.site_choice for each in estimates if each.site_choice is not msgspec.UNSET)
        rest = {*others, *(name for choice in choices for name in choice.exclude)} - self._aliases.keys()
        shuffled = random.SystemRandom().sample(sorted(rest), len(rest))
        self._aliases |= {name: f"other site {number}" for number, name in enumerate(shuffled, start=1)}
        # An estimate's sentences quote each name. Unquoted, "7" or "a" is likelier a count or an article.
        sought = [
            name
            for name in self._aliases
            if len(letters(name)) >= (_LONG_NUMBER if letters(name).isdigit() else 2)
        ]
        self._spellings = Spellings(sought)
        short = [letters(name) for name in sought if not is_distinctive(name)]
        self._parts = tuple(name for name in short if len(name) >= _SELDOM_A_PART)
        # A variant that chooses sites is shown beside their numbers, so no name is in its own by chance.
        choosing = (each.name for each in members if any(c.startswith(_SITE_LISTS) for c in each.changes))
        variants = " .,; ".join(choosing)
        words = _WORD.findall(variants)
        self._telling = {word for word in words if any(name in letters(word) for name in short)}
        self._half_found = sorted(self._find_half_found(variants, short), key=len, reverse=True)
        names = "|".join(map(re.escape, sorted(self._aliases, key=len, reverse=True)))
        self._quoted = re.compile(f"'({names})'")
        self._listed = re.compile(rf"(?:^|(?<=[,.:] )|(?<=requires ))({names})(?=[,:;]|\.(?!\d)| and \d|$)")
        self._originals: dict[str, list[str]] = {}
        self._hidden_words: dict[str, str] = {}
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
            if field in _NAME_SETS:  # which are stored in the order of the real names
                hidden = tuple(_in_order(hidden))
        elif isinstance(value, dict):
            hidden = {self.apply(key, field): self.apply(item) for key, item in value.items()}
        elif isinstance(value, msgspec.Struct):
            parts = {name: self.apply(getattr(value, name), name) for name in value.__struct_fields__}
            if isinstance(value, Omission):
                parts["sites"] = tuple(_in_order(parts["sites"]))
            hidden = msgspec.structs.replace(value, **parts)
        return hidden

    def _text(self, text: str, field: str) -> str:
        if field in _NAME_FIELDS:
            return self._aliases.get(text, "another site")
        lists_sites = field == "reason" or (field == "changes" and text.startswith(_SITE_LISTS))
        parts = self._quoted.split(self._listed.sub(r"'\1'", text) if lists_sites else text)
        parts[1::2] = [self._aliases[name] for name in parts[1::2]]
        parts[::2] = [self._bare(part, field in _SENTENCE_FIELDS) for part in parts[::2]]
        hidden = "".join(parts)
        if hidden != text and (lists_sites or field in _SENTENCE_FIELDS):
            hidden = _ALIASES.sub(lambda found: ", ".join(_in_order(found[0].split(", "))), hidden)
        if hidden == text or field in _SENTENCE_FIELDS:
            return hidden
        # Two labels that differ only in how they spell a name must stay two.
        if text not in (originals := self._originals.setdefault(hidden, [])):
            originals.append(text)
        return f"{hidden} ({place + 1})" if (place := originals.index(text)) else hidden

    def _find_half_found(self, text: str, short: list[str]) -> Iterator[str]:
        """Words such as "nocountyOrMercy", in which one name is marked off and another is not."""
        masked = text
        for start, stop, _ in self._spellings.find(text):
            masked = masked[:start] + "_" * (stop - start) + masked[stop:]
        for rest in _WORD.finditer(masked):
            word = text[rest.start() : rest.end()]
            if word != rest[0] and any(name in letters(rest[0]) for name in short):
                yield word

    def _compound(self, match: re.Match[str]) -> str:
        """Hides all of a word that holds a short name, as "Site 1_line" would give "central" away."""
        word, found = match[0], [*self._spellings.find(match[0])]
        if all(is_distinctive(name) or stop - start == len(word) for start, stop, name in found):
            return word
        return self._hidden(word)

    def _run_together(self, match: re.Match[str]) -> str:
        """Hides a word such as "nocounty", in which nothing marks where the name begins."""
        word, parts = match[0], [*map(letters, match[0].split("_"))]
        holds = any(part.startswith(self._parts) or part.endswith(self._parts) for part in parts)
        is_missed = (holds or word in self._telling) and not any(self._spellings.find(word))
        return self._hidden(word) if is_missed else word

    def _hidden(self, word: str) -> str:
        return self._hidden_words.setdefault(word, f"(hidden {len(self._hidden_words) + 1})")

    def _bare(self, text: str, is_sentence: bool) -> str:
        """Hides the unquoted names in a text.

        In an estimate's own sentences, a short name in another spelling is taken for an ordinary word, such
        as "it" for IT. That is not so within quotation marks, which hold the analyst's words, or in "country
        = it".
        """
        for word in self._half_found:
            text = text.replace(word, self._hidden(word))
        text = _COMPOUND.sub(self._compound, text)
        quotations = [match.span() for match in _QUOTATION.finditer(text)]
        for start, stop, name in reversed(list(self._spellings.find(text))):
            is_theirs = text.endswith("= ", 0, start) or any(low < start < high for low, high in quotations)
            if not is_sentence or is_theirs or is_distinctive(name) or text[start:stop] == name:
                exact = self._aliases.get(text[start:stop])
                text = text[:start] + (exact or self._aliases[name]) + text[stop:]
        if is_sentence:
            return _QUOTATION.sub(lambda quoted: _WORD.sub(self._run_together, quoted[0]), text)
        return _WORD.sub(self._run_together, text)
