"""What the planner derives from all sites' standing profiles, whether or not the sites answer.

A cohort that holds most of the patients takes its encoding from them. That encoding is the same from study to
study, so a site that is missing from one round does not change the requests of the next.
"""

import threading
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field, replace
from typing import Any, TypeVar

from cachetools import LRUCache
from msgspec import UNSET

from fedeffect.dictionary.model import NOTHING_DECLARED, Dictionary
from fedeffect.messages.cohort.concept_counts import ConceptCounts, ConceptName
from fedeffect.messages.cohort.conventions import Recorded
from fedeffect.messages.cohort.description import Description, Kind
from fedeffect.messages.cohort.encoding import Category, Number, SourceColumn
from fedeffect.messages.cohort.standing import ColumnProfile
from fedeffect.messages.request import Room
from fedeffect.planning.cohort import consensus
from fedeffect.planning.cohort.bound import least_share
from fedeffect.study.conditions import All, Condition, conjuncts
from fedeffect.study.model import LARGEST_OUTCOME, Question, SiteChoice
from fedeffect.study.roles import condition_of, formulas

T = TypeVar("T")

LEAST_SHARE, LEAST_SHARE_OF_A_RANGE = 0.5, 0.8
"""The share of all rows that a cohort must hold to use the standing encoding, and the share that its
thresholds on covariates must keep, since those leave it only some of the codes. Measured in
journal/standing-encoding.md."""

_MOST_BOUNDED = 16  # the shares are judged at the largest sites only, by judgement, to bound the time
_MOST_NAMING = 3
_SPARE_NUMBERS, _SPARE_BYTES, _OPEN_BYTES = 4, 512, 1 << 20
_ALL, _TELLING = 0.97, 2000
"""If a text's named levels hold a lesser share of so many patients, a cohort may have many other levels."""
_CHOICES_KEPT = 8
"""A cache's size: how many studies' choices of sites are remembered."""
_CHOOSING = threading.Lock()  # several analysts' studies are planned at once


@dataclass(frozen=True)
class RegisteredSite:
    """One site's standing profile, read a column at a time. A missing entry is None."""

    rows: int
    columns: Collection[str] | None
    """The columns that it offers, or None if it registered no profile."""
    description: Callable[[str], Description | None]
    profile: Callable[[str], ColumnProfile | None]
    concepts: Callable[[], ConceptCounts | None] | None = None
    declared: Mapping[str, Description] = field(default_factory=dict)
    """As much as is known of the numbers that the dictionary turns into names. They have no `description`."""

    def profiles(self, columns: Collection[str]) -> dict[str, ColumnProfile]:
        return {name: found for name in columns if (found := self.profile(name))}


@dataclass
class RegisteredSites:
    """Every site's standing profile. It caches its results, and is replaced when a site registers again."""

    sites: Mapping[str, RegisteredSite] = field(default_factory=dict)
    unheard: frozenset[str] = frozenset()
    """Those that did not answer the study's Profile round, but may yet be scored."""
    dictionary: Dictionary = NOTHING_DECLARED
    """The entries that the study began with."""
    _agreed: dict[tuple[str, bool], consensus.AgreedColumn | None] = field(default_factory=dict)
    _chosen: "LRUCache[SiteChoice, RegisteredSites]" = field(default_factory=lambda: LRUCache(_CHOICES_KEPT))
    _found: dict[tuple[object, str], Any] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.sites = dict(sorted(self.sites.items(), key=lambda entry: (-entry[1].rows, entry[0])))

    def without_word_from(self, unheard: Collection[str]) -> "RegisteredSites":
        """The same sites, with the same caches."""
        return replace(self, unheard=frozenset(unheard))

    def declaring(self, dictionary: Dictionary) -> "RegisteredSites":
        """The same sites, with the same caches."""
        return replace(self, dictionary=dictionary)

    def chosen_by(self, question: Question) -> "RegisteredSites":
        """The study's own sites. One that it leaves out has no vote on its units, codes or encoding."""
        if (choice := question.sites) is UNSET:
            return self
        with _CHOOSING:
            if choice not in self._chosen:
                self._chosen[choice] = RegisteredSites(
                    {n: s for n, s in self.sites.items() if question.includes(n)}
                )
            return self._chosen[choice]

    def once(self, work: Callable[["RegisteredSites", str], T], column: str) -> T:
        """For what takes a pass over every site's word on a column, and is the same in each study."""
        if (work, column) not in self._found:
            self._found[work, column] = work(self, column)
        found: T = self._found[work, column]
        return found

    def descriptions(self, column: str) -> Mapping[str, Description]:
        """Each site's description of the column, with the largest site first."""
        return self.once(_descriptions, column)

    def concept_names(self) -> tuple[ConceptName, ...]:
        """Of the concepts that the largest sites have registered as common, with the commonest first."""
        registered = (site.concepts() for site in [*self.sites.values()][:_MOST_NAMING] if site.concepts)
        concepts = [concept for counts in registered if counts for concept in counts.concepts]
        concepts.sort(key=lambda each: -each.patients)
        by_id = {each.id: ConceptName(each.id, each.name, each.domain) for each in concepts}
        return tuple(by_id.values())

    def recorded(self, column: str) -> Recorded | None:
        return self.once(_recorded, column)

    def columns(self, question: Question) -> consensus.AgreedColumns | None:
        """The standing encoding of the study's columns, or None if the cohort needs one of its own."""
        if not self._is_broad(question):
            return None
        names = [(name, False) for name in question.described]
        names += [(question.outcome, True)] * (question.outcome_type == "continuous")
        if formulas(question).keys() & {name for name, _ in names}:  # no site has registered those
            return None
        agreed = [found for name in names if (found := self.agreed(*name))]
        return consensus.AgreedColumns.of(question, agreed) if len(agreed) == len(names) else None

    def room(self, question: Question) -> Room | None:
        """For the descriptions of a cohort's columns. One that is not known may be a number or a text.

        It is coarse, since Profile is asked again if a site's new table changes it.
        """
        derived = formulas(question)
        needs = [
            (1, _OPEN_BYTES) if name in derived else self.once(_room, name) for name in question.described
        ]
        numbers, level_bytes = map(sum, zip((_SPARE_NUMBERS, _SPARE_BYTES), *needs, strict=True))
        return Room(numbers, 1 << level_bytes.bit_length()) if self.sites else None

    def agreed(self, column: str, measured: bool = False) -> consensus.AgreedColumn | None:
        if (column, measured) not in self._agreed:
            self._agreed[column, measured] = self._agree(column, measured)
        return self._agreed[column, measured]

    def source(self, column: str) -> SourceColumn | None:
        """None if no site has described its values."""
        if not self.sites or not (agreed := self.agreed(column)):
            return None
        if isinstance(values := agreed.column, Category):
            return SourceColumn(values, agreed.is_crowded) if values.levels else None
        kinds = {name: site.kind for name, site in self.descriptions(column).items()}
        numeric = (self.sites[name].profile(column) for name in kinds if kinds[name] == Kind.NUMBER)
        temporal = largest.tally.temporal if (largest := next(numeric, None)) else None
        return SourceColumn(values, Kind.TEXT in kinds.values(), temporal) if values.typical else None

    def _is_broad(self, question: Question) -> bool:
        """Whether the cohort is enough like the whole tables to use their encoding.

        One that is chosen by the outcome never is, since it may leave out the very values that set its scale.
        Nor is one with a number among its modifiers, whose curve must keep to the cohort's own range.
        """
        if not question.cohort or not self.sites:
            return bool(self.sites)
        cohort = condition_of(question, question.cohort)
        ranges = [
            part
            for part in conjuncts(cohort)
            if any(test.column in question.described and test.operator[0] in "<>" for test in part.tests())
        ]
        modifiers = (found.column for name in question.modifiers if (found := self.agreed(name)))
        return (
            question.outcome not in cohort.columns()
            and not any(isinstance(column, Number) for column in modifiers)
            and self._least_share(cohort) >= LEAST_SHARE
            and (not ranges or self._least_share(All(tuple(ranges))) >= LEAST_SHARE_OF_A_RANGE)
        )

    def _least_share(self, condition: Condition) -> float:
        sites = [*self.sites.values()][:_MOST_BOUNDED]
        rows = sum(least_share(condition, site.profiles(condition.columns())) * site.rows for site in sites)
        return rows / max(sum(site.rows for site in sites), 1)

    def _agree(self, column: str, measured: bool) -> consensus.AgreedColumn | None:
        sites = []
        for site in self.sites.values():
            if site.columns is None or (column in site.columns and not site.description(column)):
                return None
            sites.append(site.description(column) or Description(Kind.BLANK, site.rows, site.rows))
        # The profile names no value of a text that is the same for everyone, but a cohort's Profile does.
        if any(site.kind == Kind.TEXT and not site.levels and site.filled >= 100 for site in sites):
            return None
        if measured and any(abs(cut) >= LARGEST_OUTCOME for site in sites for cut in site.cuts):
            return None
        return consensus.AgreedColumn.of(column, sites, measured)


def _descriptions(sites: RegisteredSites, column: str) -> Mapping[str, Description]:
    return {name: own for name, site in sites.sites.items() if (own := site.description(column))}


def _recorded(sites: RegisteredSites, column: str) -> Recorded | None:
    return Recorded.of(column, [*sites.descriptions(column).values()])


def _room(sites: RegisteredSites, column: str) -> tuple[int, int]:
    """Whether it may be a number, and the bytes of its levels."""
    found = sites.descriptions(column)
    others = (site for at, site in sites.sites.items() if at not in found)
    kinds = {each.kind for each in found.values()} - {Kind.BLANK}
    is_known = kinds and all(site.columns is not None and column not in site.columns for site in others)
    texts = [each for each in found.values() if each.kind == Kind.TEXT]
    named = {level for each in texts for level in each.levels}
    shares = (sum(map(each.share, named)) for each in texts if each.filled >= _TELLING)
    is_open = not is_known or bool(texts and min(shares, default=0.0) < _ALL)
    level_bytes = sum(len(each.encode()) + 20 for each in named)
    return Kind.NUMBER in kinds or not is_known, level_bytes + is_open * _OPEN_BYTES
