"""A line under [concepts]: some concepts, and the criteria that make episodes of their records."""

from collections.abc import Callable
from functools import lru_cache
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, field
from msgspec.structs import replace

from fedeffect.study.errors import StudyError
from fedeffect.study.omop.criteria.base import Naming, words_of
from fedeffect.study.omop.criteria.filters import Compare, Primary, Value, comparison_of_value
from fedeffect.study.omop.criteria.nested import COVERING, AnyOf, Chain, Related, Span
from fedeffect.study.omop.criteria.sources import Deaths, Of
from fedeffect.study.omop.criteria.steps import Merge, Stockpile
from fedeffect.study.omop.sections import ConceptIds, Days, Factor, Lookback, Section, UnitId, Window
from fedeffect.study.spelling import unknown


class Concepts(Section, frozen=True, kw_only=True, omit_defaults=True):
    """An id stands for itself and its descendants, or for itself alone in a list that ends in `_only`."""

    include: ConceptIds = ()
    include_only: ConceptIds = ()
    exclude: ConceptIds = ()
    exclude_only: ConceptIds = ()

    @property
    def included(self) -> tuple[int, ...]:
        return (*self.include, *self.include_only)

    @property
    def ids(self) -> tuple[int, ...]:
        return (*self.included, *self.exclude, *self.exclude_only)

    def lists_in_words(self, name: Naming) -> list[str]:
        lists = {
            "{}, with descendants": self.include,
            "{} alone": self.include_only,
            "less {}, with descendants": self.exclude,
            "less {} alone": self.exclude_only,
        }
        return [wording.format(", ".join(map(name, ids))) for wording, ids in lists.items() if ids]


class Codeset(Concepts, frozen=True, kw_only=True, omit_defaults=True):
    """A concept set inside an ATLAS cohort definition."""

    mapped: Concepts = Concepts()
    """Those of its ids that also stand for the concepts which map to them."""


class Cohort(Section, frozen=True, kw_only=True):
    """An ATLAS cohort definition, as `atlas` translates it."""

    codesets: dict[Annotated[str, Meta(pattern="^[a-z0-9_]{1,100}$")], Codeset]
    criteria: Chain

    def as_set(self) -> "ConceptSet":
        return ConceptSet(translated=msgspec.json.encode(self).decode())


@lru_cache(256)
def _decoded(text: str) -> Cohort:
    try:
        return msgspec.json.decode(text, type=Cohort)
    except (ValueError, RecursionError) as error:
        raise StudyError(f"A set's `translated` is no translation of an ATLAS definition: {error}.") from None


class Without(Section, frozen=True, kw_only=True, omit_defaults=True):
    """Another set's episodes that start on these days, counted from an episode's own first day."""

    concepts: str
    days: Window


class With(Without, frozen=True, kw_only=True, omit_defaults=True):
    count: Annotated[int, Meta(ge=1, le=1_000_000)] = 1


class ConceptSet(Concepts, frozen=True, kw_only=True, omit_defaults=True):
    results: ConceptIds = ()
    """A measurement or observation counts only if its `value_as_concept_id` is one of these."""
    ignored_results: ConceptIds = ()
    """Results that are known not to count, so that no site asks about them."""
    discharged_to: ConceptIds = ()
    """A visit counts only if it ended in one of these places, and is then dated to its last day."""
    names: Annotated[tuple[Annotated[str, Meta(max_length=255)], ...], Meta(max_length=1000)] = ()
    """What a site's vocabulary may call the local ids that the set lists."""
    during: str | None = None
    """Another set. A record counts only on a day that one of that set's records covers."""
    gap_days: Days | None = None
    """Records make one episode if they overlap, touch, or leave at most so many days uncovered."""
    next: str | None = None
    """The entry event's set. This outcome is its first episode that starts after the entry episode's end."""
    death: bool | Literal["during"] = False
    """Whether the patient's death counts as a record too: any death, or only one `during` that set."""
    cause: str | None = None
    """Another set. A death counts only if its cause is one of that set's concepts."""
    of: str | None = None
    """Another set, whose episodes stand in place of records."""
    atlas: str | None = None
    """The JSON of an ATLAS export. Parsing puts what it defines in its place."""
    translated: str | None = None
    """A `Cohort`, whose episodes stand in place of records. As JSON, it costs little to copy or hash."""
    value: str | None = None
    unit: UnitId | None = None
    other_units: Annotated[tuple[tuple[UnitId, Factor], ...], Meta(max_length=20)] = ()
    ignored_units: Annotated[tuple[UnitId, ...], Meta(max_length=100)] = ()
    position: Literal["primary"] | None = None
    stockpile: bool = False
    min_days: Days | None = None
    with_: With | Annotated[tuple[With, ...], Meta(max_length=40)] = field(default=(), name="with")
    without: Without | Annotated[tuple[Without, ...], Meta(max_length=40)] = ()

    @property
    def cohort(self) -> Cohort | None:
        return _decoded(self.translated) if self.translated else None

    @property
    def listed(self) -> tuple[int, ...]:
        """The ids that decide which records count."""
        return (*self.ids, *self.results, *self.discharged_to)

    @property
    def neighbours(self) -> tuple[Without, ...]:
        lists = (each if isinstance(each, tuple) else (each,) for each in (self.with_, self.without))
        return tuple(neighbour for each in lists for neighbour in each)

    @property
    def operands(self) -> list[str]:
        """The other sets that its keys name, but for `next`."""
        return [
            name
            for name in (self.of, self.during, self.cause, *(each.concepts for each in self.neighbours))
            if name is not None
        ]

    @property
    def mentioned(self) -> list[int]:
        """Every id that its words name."""
        found: list[int] = []
        set_in_words(self, lambda concept: str(found.append(concept)))  # type: ignore[func-returns-value]
        return found

    @property
    def is_derived(self) -> bool:
        """Whether it has no records of its own."""
        return bool(self.of or self.translated)

    @property
    def is_selective(self) -> bool:
        """Whether it has criteria that may keep only a few of its concepts' records."""
        return bool(self.value or self.position or self.min_days or self.with_ or self.without)

    @property
    def is_plain(self) -> bool:
        """Whether it has one episode for each of its records."""
        is_refined = self.during or self.stockpile or self.gap_days is not None or self.is_selective
        return not (self.is_derived or self.death or is_refined)

    def with_names(self, rename: Callable[[str], str]) -> "ConceptSet":
        """With each name of another set rewritten. One neighbour is then written as a list of one."""
        names = {
            key: rename(name) for key in ("of", "during", "cause", "next") if (name := getattr(self, key))
        }
        neighbours = [replace(each, concepts=rename(each.concepts)) for each in self.neighbours]
        with_ = tuple(each for each in neighbours if isinstance(each, With))
        return replace(self, **names, with_=with_, without=tuple(neighbours[len(with_) :]))

    def check(self, name: str) -> None:
        """Raises `StudyError` for keys that do not go together."""
        owner = f"The concept set {name!r}"
        has_source = self.included or self.is_derived
        if not (has_source or self.next or (self.death and not self.is_selective)):
            raise StudyError(f"{owner} includes no concept.")
        if sum(map(bool, (self.listed or self.names, self.of, self.cohort))) > 1:
            raise StudyError(
                f"{owner} can list concepts, or have `of`, or be an ATLAS definition, but only one of these."
            )
        if self.of and "." in self.of:
            raise StudyError(f"{unknown('concept set', self.of, ())} Define it under [concepts].")
        if self.death == "during" and not self.during:
            raise StudyError(f'{owner} has death = "during", so it needs the key `during`.')
        if self.death is True and self.during and not has_source:
            raise StudyError(
                f'In {name!r}, death = true counts any death. Write death = "during" to count only those '
                f"during {self.during!r}."
            )
        if self.cause and not self.death:
            raise StudyError(f"{owner} has a `cause`, so it needs the key `death`.")
        if self.discharged_to and not self.included:
            raise StudyError(f"{owner} has `discharged_to`, so it must include some kinds of visit.")
        if 0 in (*self.included, *self.discharged_to):
            raise StudyError(f"{owner} lists 0, which stands for every unmapped record.")
        if self.ignored_results and not self.results:
            raise StudyError(f"{owner} has `ignored_results`, so it needs `results`.")
        for result in {*self.results}.intersection(self.ignored_results):
            raise StudyError(f"{owner} both counts and ignores the result {result}.")
        if bool(self.value) != (self.unit is not None):
            raise StudyError(
                f"In the concept set {name!r}, `value` and `unit` need each other. The unit is a concept id, "
                "or 0 for values that have none."
            )
        units = {"unit": self.unit, "other_units": self.other_units, "ignored_units": self.ignored_units}
        Lookback(concepts=name, **units).check_units(owner)  # type: ignore[arg-type]
        for first, last in (each.days for each in self.neighbours):
            if first > last:
                raise StudyError(f"{owner} has the window [{first}, {last}]. Write the earlier day first.")

    def criteria(self, name: str) -> Chain:
        """In a set that lists concepts, its own `name` stands for their records."""
        source = self.cohort.criteria if self.cohort else (Of(concepts=self.of or name),)
        chain = (*source, *self.refinements)
        if not self.death:
            return chain
        deaths = (Deaths(cause=self.cause or ""), *(self._during if self.death == "during" else ()))
        return (AnyOf(parts=(chain, deaths)),)

    @property
    def refinements(self) -> Chain:
        chain: Chain = ()
        if self.value:
            comparison, others, ignored = (
                comparison_of_value(self.value),
                self.other_units,
                self.ignored_units,
            )
            chain += (
                Value(comparison=comparison, unit=self.unit or 0, other_units=others, ignored_units=ignored),
            )
        if self.position:
            chain += (Primary(),)
        chain += self._during
        if self.stockpile:
            chain += (Stockpile(),)
        if self.gap_days is not None:
            chain += (Merge(gap_days=self.gap_days),)
        if self.min_days:
            chain += (Compare(field="days", operator=">=", limits=(self.min_days,)),)
        for each in self.neighbours:
            least, most = (each.count, None) if isinstance(each, With) else (0, 0)
            others_of = (Of(concepts=each.concepts),)
            chain += (Related(criteria=others_of, spans=(Span(days=each.days),), least=least, most=most),)
        return chain

    @property
    def _during(self) -> Chain:
        return (Related(criteria=(Of(concepts=self.during),), spans=COVERING),) if self.during else ()


def as_set(concepts: ConceptIds | ConceptSet) -> ConceptSet:
    return concepts if isinstance(concepts, ConceptSet) else ConceptSet(include=concepts)


def set_in_words(concepts: ConceptSet, name: Naming) -> str:
    if concepts.next:
        return f"the next {concepts.next}"
    parts = [concepts.of] if concepts.of else concepts.lists_in_words(name)
    if concepts.results:
        parts.append(f"a test only with the result {', '.join(map(name, concepts.results))}")
    if concepts.discharged_to:
        parts.append(f"a visit only as its discharge to {' or '.join(map(name, concepts.discharged_to))}")
    if concepts.cohort:
        parts.append(f"by ATLAS's rules, {words_of(concepts.cohort.criteria, name)}")
    if parts and concepts.refinements:
        parts.append(words_of(concepts.refinements, name))
    if concepts.death:
        parts.append(f"or {death_in_words(concepts)}" if parts else death_in_words(concepts))
    sentences = ["; ".join(parts)]
    for key, codeset in concepts.cohort.codesets.items() if concepts.cohort else ():
        mapped = (f"and what maps to {each}" for each in codeset.mapped.lists_in_words(name))
        sentences.append(f"There, {key} is {'; '.join([*codeset.lists_in_words(name), *mapped]) or 'empty'}")
    return ". ".join(sentences)


def death_in_words(concepts: ConceptSet) -> str:
    limits = f" from {concepts.cause}" * bool(concepts.cause)
    limits += f" during {concepts.during}" * (concepts.death == "during")
    return f"death{limits}" if limits else "any death"
