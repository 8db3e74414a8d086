"""Hides hospitals' names in a report: in tables and plots, in warnings, and in the analyst's own words."""

import random
import re
from collections.abc import Iterable, Sequence
from enum import Enum, auto
from functools import cache
from typing import Any, Literal, TypeVar, get_origin

import msgspec

from fedeffect.combining.estimate import types as t
from fedeffect.combining.estimate.types import Estimate
from fedeffect.console.spellings import Spellings, is_distinctive, letters
from fedeffect.dictionary.guesses import ListedGuess
from fedeffect.study.model import Coverage, SiteChoice, Study
from fedeffect.wire.shown import Publication
from fedeffect.wire.study_api import Figures, Member, Progress, Series, SiteCount, Status

T = TypeVar("T")


class _Holds(Enum):
    """What the texts of a field are. For a mapping, this is said of its keys."""

    WORDS = auto()  # the analyst's, or any others
    SITES = auto()
    SORTED_SITES = auto()  # whose order would hint at the real names
    SENTENCES = auto()
    REASON = auto()  # a sentence that may list sites without quoting them
    CHANGES = auto()
    CODE = auto()  # or numbers


_FIELDS: dict[_Holds, dict[type, tuple[str, ...]]] = {
    _Holds.SITES: {
        t.Estimate: ("omop",),
        t.Site: ("site",),
        t.Transfer: ("sites",),
        Publication: ("extract_dates",),
        SiteCount: ("site",),
        Progress: ("delays",),
    },
    _Holds.SORTED_SITES: {
        t.Subgroup: ("omitted",),
        t.Contrast: ("omitted",),
        t.Omission: ("sites",),
        ListedGuess: ("sites",),
        Series: ("waiting_for",),
        Coverage: ("required",),
        SiteChoice: ("only", "exclude"),
        Status: ("waiting_for", "missed_planning", "unsealed"),
    },
    _Holds.SENTENCES: {
        t.Estimate: ("warnings", "whole_network_assumes"),
        t.Diagnostic: ("sentence",),
        t.TableOne: ("sentence",),
        t.Trimmed: ("sentence",),
        ListedGuess: ("sentence",),
        Figures: ("warnings",),
    },
    _Holds.REASON: dict.fromkeys((t.Site, Member, Status, SiteCount), ("reason",)),
    _Holds.CHANGES: {Member: ("changes",)},
    _Holds.CODE: {
        t.Estimate: ("round", "outcome_type"),
        t.Site: ("summary",),
        t.Transfer: ("in_full", "factors"),
        Publication: ("digest",),
        Figures: ("digest", "outcome_type"),
        Member: ("study",),
        Series: ("series",),
        Status: ("study", "series"),
    },
}
_SITE_LISTS = ("sites", "coverage.required")  # how a series' changes begin if they list sites
_LONG_NUMBER = 5  # digits; by judgement, a name with so many is no count, year or threshold
_IN_A_LABEL, _IN_ANY_WORD = 3, 5
"""The letters from which a name is sought inside a word of the analyst's labels, and inside any other of
theirs. By judgement, shorter ones turn up by chance, as "east" does in "breast_cancer"."""
_WORD = re.compile(r"\w+")
_QUOTATION = re.compile(r"(?<!\w)'.*?(?:(')(?!\w)|$)", re.MULTILINE)
"""One that is never closed matches too, without the group, or each later mark would search its line again."""
_ALIASES = re.compile(r"(Site|other site) \d+(, (Site|other site) \d+)+")


@cache
def _fields_of(struct: type[msgspec.Struct]) -> dict[str, _Holds]:
    found = {
        field.name: _Holds.CODE if get_origin(field.type) is Literal else _Holds.WORDS
        for field in msgspec.structs.fields(struct)
    }
    return found | {name: holds for holds, fields in _FIELDS.items() for name in fields.get(struct, ())}


def _in_order(aliases: Iterable[str]) -> list[str]:
    return sorted(aliases, key=lambda alias: (len(alias), alias))


def chooses_sites(study: Study) -> bool:
    """The label of such a study would stand beside its sites' numbers, and may name them by any nickname."""
    return study.sites is not msgspec.UNSET or bool(study.coverage and study.coverage.required)


def without_labels_of_sites(series: Series, studies: Sequence[Study]) -> tuple[Series, dict[str, str]]:
    """The series, in which a variant that chooses sites goes by its place; and each member's name in it."""
    names = {}
    for place, member in enumerate(series.members, 1):
        chooses = any(change.startswith(_SITE_LISTS) for change in member.changes)
        names[member.name] = f"(study {place})" if chooses else member.name
    members = tuple(msgspec.structs.replace(each, name=names[each.name]) for each in series.members)
    title = "" if all(map(chooses_sites, studies)) else series.title
    return msgspec.structs.replace(series, title=title, members=members), names


class Pseudonyms:
    """Numbers sites by size, from "Site 1", since numbering them alphabetically would hint at their names.

    Every text is searched unless its field is known to hold a code, so a new field is hidden by default.
    """

    def __init__(
        self,
        estimates: Sequence[Estimate],
        others: Sequence[str],
        studies: Sequence[Study],
        labels: Iterable[str],
    ) -> None:
        """A site's size is that in the first estimate to list it. The `others` keep their order.

        `labels` are the analyst's own, beside those in the `studies`.
        """
        sites = {site.site: site for estimate in reversed(estimates) for site in estimate.sites}
        by_size = sorted(sites.values(), key=lambda site: -(site.rows or site.expected_rows or 0))
        self._aliases = {site.site: f"Site {rank}" for rank, site in enumerate(by_size, start=1)}
        choices = (each.site_choice for each in estimates if each.site_choice is not msgspec.UNSET)
        gone = sorted({name for choice in choices for name in choice.exclude})
        random.SystemRandom().shuffle(gone)
        rest = [name for name in dict.fromkeys([*others, *gone]) if name not in self._aliases]
        self._aliases |= {name: f"other site {number}" for number, name in enumerate(rest, start=1)}
        # An estimate's sentences quote each name. Unquoted, "7" or "a" is likelier a count or an article.
        sought = [
            name
            for name in self._aliases
            if len(letters(name)) >= (_LONG_NUMBER if letters(name).isdigit() else 2)
        ]
        self._spellings = Spellings(sought)
        self._short = [letters(name) for name in sought if not is_distinctive(name)]
        coined = [
            *labels,
            *(text for study in studies if study.labels for text in msgspec.structs.astuple(study.labels)),
            *(name for study in studies for name in (*study.subgroups, *(study.derived or ()))),
        ]
        written = _WORD.findall(msgspec.json.encode(studies).decode())
        self._telling = {word for word in _WORD.findall(" ".join(coined)) if self._holds(word, _IN_A_LABEL)}
        self._telling |= {word for word in written if self._holds(word, _IN_ANY_WORD)}
        names = "|".join(map(re.escape, sorted(self._aliases, key=len, reverse=True)))
        self._quoted = re.compile(f"'({names})'")
        self._listed = re.compile(rf"(?:^|(?<=[,.:] )|(?<=requires ))({names})(?=[,:;]|\.(?!\d)| and \d|$)")
        self._originals: dict[str, list[str]] = {}
        self._hidden_words: dict[str, str] = {}
        self._text = cache(self._text)  # type: ignore[method-assign]

    def apply(self, value: T, holds: _Holds = _Holds.WORDS) -> T:
        """A copy of `value` in which no site is named."""
        hidden: Any = value
        if holds is _Holds.CODE:
            return value
        if isinstance(value, str):
            hidden = self._text(value, holds)
        elif isinstance(value, tuple):
            hidden = tuple(self.apply(item, holds) for item in value)
            if holds is _Holds.SORTED_SITES:
                hidden = tuple(_in_order(hidden))
        elif isinstance(value, dict):
            hidden = {self.apply(key, holds): self.apply(item) for key, item in value.items()}
        elif isinstance(value, msgspec.Struct):
            fields = _fields_of(type(value)).items()
            parts = {name: self.apply(getattr(value, name), each) for name, each in fields}
            hidden = msgspec.structs.replace(value, **parts)
        return hidden

    def _text(self, text: str, holds: _Holds) -> str:
        if holds in (_Holds.SITES, _Holds.SORTED_SITES):
            return self._aliases.get(text, "another site")
        is_sentence = holds in (_Holds.SENTENCES, _Holds.REASON)
        lists_sites = holds is _Holds.REASON or (holds is _Holds.CHANGES and text.startswith(_SITE_LISTS))
        parts = self._quoted.split(self._listed.sub(r"'\1'", text) if lists_sites else text)
        parts[1::2] = [self._aliases[name] for name in parts[1::2]]
        parts[::2] = [self._bare(part, is_sentence) for part in parts[::2]]
        hidden = "".join(parts)
        if hidden != text and (lists_sites or is_sentence):
            hidden = _ALIASES.sub(lambda found: ", ".join(_in_order(found[0].split(", "))), hidden)
        if hidden == text or is_sentence:
            return hidden
        # Two labels that differ only in how they spell a name must stay two.
        if text not in (originals := self._originals.setdefault(hidden, [])):
            originals.append(text)
        return f"{hidden} ({place + 1})" if (place := originals.index(text)) else hidden

    def _holds(self, word: str, fewest: int) -> bool:
        """Whether a short name is a part of the word, which is not just a name."""
        found = [*self._spellings.find(word)]
        if any(stop - start == len(word) for start, stop, _ in found):
            return False
        if "_" in word and not all(is_distinctive(name) for _, _, name in found):
            return True
        parts = [letters(part) for part in word.split("_")]
        return any(len(name) >= fewest and name in part for name in self._short for part in parts)

    def _words(self, text: str, *, are_theirs: bool) -> str:
        """Hides all of a word that holds a short name, as "Site 1_line" would give "central" away."""

        def hidden(match: re.Match[str]) -> str:
            word = match[0]
            is_searched = are_theirs or "_" in word
            if word in self._telling or (is_searched and self._holds(word, _IN_ANY_WORD)):
                return self._hidden_words.setdefault(word, f"(hidden {len(self._hidden_words) + 1})")
            return word

        return _WORD.sub(hidden, text)

    def _bare(self, text: str, is_sentence: bool) -> str:
        """Hides the unquoted names in a text.

        In an estimate's own sentences, a short name in another spelling is taken for an ordinary word, such
        as "it" for IT. That is not so within quotation marks, which hold the analyst's words, or in "country
        = it".
        """
        text = _QUOTATION.sub(
            lambda each: self._words(each[0], are_theirs=True) if each[1] else each[0], text
        )
        text = self._words(text, are_theirs=not is_sentence)
        quotations = [match.span() for match in _QUOTATION.finditer(text) if match[1]]
        for start, stop, name in reversed(list(self._spellings.find(text))):
            is_theirs = text.endswith("= ", 0, start) or any(low < start < high for low, high in quotations)
            if not is_sentence or is_theirs or is_distinctive(name) or text[start:stop] == name:
                exact = self._aliases.get(text[start:stop])
                text = text[:start] + (exact or self._aliases[name]) + text[stop:]
        return text
