"""A study's concept sets taken together: what each one reads, through any others."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from functools import lru_cache
from typing import NamedTuple

from msgspec.structs import replace

from fedeffect.study.errors import StudyError
from fedeffect.study.omop.criteria.base import Read, Reads, checked_size, reads_of
from fedeffect.study.omop.criteria.sources import codeset_name
from fedeffect.study.omop.criteria.steps import Merge
from fedeffect.study.omop.sets import Codeset, Cohort, Concepts, ConceptSet
from fedeffect.study.omop.shapes import is_translation
from fedeffect.study.spelling import unknown
from fedeffect.support.caching import cached_property

# These limits are judgements: above ordinary use, and low enough to bound a site's work.
MAX_CRITERIA = 5000
_MOST_READS = 2000  # of one set
_DEEPEST = 12  # sets that rest on one another

_MOST_COUNTED = 100_000  # reads, as a study is checked; a judgement

_TOO_DEEP = f"Concept sets may rest on one another at most {_DEEPEST} deep."

_OF_RECORDS = (*Concepts.__struct_fields__, "results", "ignored_results", "names", "discharged_to")
_RECORDS = "(records)"  # in place of a set's own name, which would pass for a circle


def is_helper(name: str) -> bool:
    """Whether a set is a part of another's definition. It then has no column, and no summary names it."""
    return "." in name


def with_helpers(written: Mapping[str, ConceptSet]) -> dict[str, ConceptSet]:
    """Each list of concepts that a definition reads becomes a set, so that its records are accounted for."""
    sets = dict(written)
    for name, each in written.items():
        if each.is_selective and each.included:
            lists = {key: getattr(each, key) for key in _OF_RECORDS}
            sets[f"{name}.records"] = ConceptSet(**lists)
            sets[name] = replace(each, of=f"{name}.records", **dict.fromkeys(lists, ()))
    for name, codeset in _codesets(written).items():
        sets[name] = ConceptSet(**{key: getattr(codeset, key) for key in Concepts.__struct_fields__})
    sets |= {
        name: replace(sets[each.next], next=each.next) for name, each in sets.items() if each.next in sets
    }
    return dict(sorted(sets.items()))


def _codesets(sets: Mapping[str, ConceptSet]) -> dict[str, Codeset]:
    cohorts = (each.cohort for each in sets.values() if each.cohort)
    return {codeset_name(key): codeset for each in cohorts for key, codeset in each.codesets.items()}


@lru_cache(256)
def _reads_alone(concepts: ConceptSet) -> tuple[Read, ...]:
    """Of an ATLAS definition, which reads no named set. Every round asks it again."""
    return reads_of(concepts.criteria(_RECORDS), lambda _: ())


class _Outline(NamedTuple):
    """Of one set. The `operands` and `origins` are itself and those that it names."""

    operands: frozenset[str]
    origins: tuple[Read, ...]
    days_ahead: int
    depth: int


class Definitions:
    """Of sets that are `with_helpers`.

    The sets' `reads` may number millions in all, so what a coordinator asks is worked out without them.
    """

    def __init__(self, sets: Mapping[str, ConceptSet]) -> None:
        self.sets = sets
        self.codesets = _codesets(sets)
        self._reads: dict[str, tuple[Read, ...]] = {}
        self._outlines: dict[str, _Outline] = {}

    def reads(self, name: str) -> tuple[Read, ...]:
        """Itself first. Raises `StudyError` if it cannot be worked out."""
        if name not in self._reads:
            self._outline(name)
            if len(found := self._found(name, self.reads)) > _MOST_READS:
                raise StudyError(  # with no number, which a site would not release
                    f"The concept set {name!r} reads other sets in too many ways. Give it, or the sets that "
                    "it names, fewer windows."
                )
            self._reads[name] = tuple(dict.fromkeys([Read(concepts=name), *found]))
        return self._reads[name]

    def _found(self, name: str, named: Reads) -> tuple[Read, ...]:
        if (own := self.sets[name]).is_plain:
            return ()
        if own.translated and not own.operands:
            return _reads_alone(own)
        itself = (Read(concepts=name),)
        return reads_of(own.criteria(_RECORDS), lambda other: itself if other == _RECORDS else named(other))

    def _outline(self, name: str, readers: tuple[str, ...] = ()) -> _Outline:
        if name in self._outlines:
            return self._outlines[name]
        if name not in self.sets:
            choices = (each for each in self.sets if not is_helper(each))
            raise StudyError(f"{unknown('concept set', name, choices)} Define it under [concepts].")
        if name in readers:
            raise StudyError(
                f"The concept set {name!r} is defined by itself. List its concepts in a set of their own, "
                "and start from that one with `of`."
            )
        if len(readers) > _DEEPEST:
            raise StudyError(_TOO_DEEP)
        depths = [0]

        def stand_ins(other: str) -> tuple[Read, ...]:
            outline = self._outline(other, (*readers, name))
            depths.append(outline.depth)
            return Read(concepts=other), Read(concepts=other, role="own", days=(0, outline.days_ahead))

        reads = (Read(concepts=name), *self._found(name, stand_ins))
        if (depth := max(depths) + (not self.sets[name].is_plain)) > _DEEPEST:  # whichever was asked first
            raise StudyError(_TOO_DEEP)
        self._outlines[name] = _Outline(
            operands=frozenset(read.concepts for read in reads if read.concepts),
            origins=tuple(dict.fromkeys(read for read in reads if read.role == "origin")),
            days_ahead=max(read.days[1] for read in reads if read.role != "exit"),
            depth=depth,
        )
        return self._outlines[name]

    def with_operands(self, names: Iterable[str]) -> set[str]:
        """These concept sets, and all that they read."""
        found, new = set[str](), set(names)
        while new:
            found |= new
            new = set[str]().union(*(self._outline(name).operands for name in new)) - found
        return found

    def _origins(self, name: str) -> Iterator[Read]:
        for read in self._outline(name).origins:
            yield from (read,) if read.table or read.concepts == name else self._origins(read.concepts)

    def origins(self, name: str) -> list[Read]:
        """Whose records become its episodes."""
        found = dict.fromkeys(self._origins(name))
        return [read for read in found if not (read.concepts and self.sets[read.concepts].is_derived)]

    def with_origins(self, names: Iterable[str]) -> set[str]:
        """These concept sets, and those whose episodes become theirs."""
        return {read.concepts for name in names for read in self._origins(name) if read.concepts}

    def days_ahead(self, name: str) -> int:
        """How long after an episode's start it may still be unknown whether there is one."""
        return self._outline(name).days_ahead

    def longest_gap(self, names: Iterable[str]) -> int | None:
        """The most days across which any of these sets joins its records, or None if none says."""
        sets = (self.sets[name] for name in names)
        steps = (
            step
            for each in sets
            for step in (*(each.cohort.criteria if each.cohort else ()), *each.refinements)
        )
        return max(
            (step.gap_days for step in steps if isinstance(step, Merge) and step.gap_days >= 0), default=None
        )

    def reads_deaths(self, name: str) -> bool:
        return any(read.table == "death" and read.role != "exit" for read in self.reads(name))

    def holds_deaths(self, name: str) -> bool:
        return any(read.table == "death" for read in self.origins(name))

    def keeps_fields(self, name: str) -> bool:
        """Whether each of its episodes is still one record, with that one's value and position."""
        sets = (self.sets[each] for each in self.with_origins([name]))
        return all(each.gap_days is None and not each.cohort for each in sets)

    @cached_property
    def ordered(self) -> list[str]:
        """Each comes after those that it reads."""
        return sorted(self.sets, key=lambda name: len(self.with_operands([name])))

    @cached_property
    def readers(self) -> dict[str, list[Read]]:
        """Every way in which each set, or else a whole table, is read."""
        found = defaultdict(list)
        for read in dict.fromkeys(read for name in self.sets for read in self.reads(name)):
            found[read.concepts].append(read)
        return found

    def check(self) -> None:
        """Raises `StudyError`."""
        size = sum(checked_size(each.criteria(name)) - 1 for name, each in self.sets.items())
        if size > MAX_CRITERIA:
            raise StudyError(f"[concepts] may have {MAX_CRITERIA:,} criteria in all. It has {size:,}.")
        for name, each in self.sets.items():
            if each.cohort:
                self._check_cohort(name, each.cohort)
            self._outline(name)
            if each.cause and not (self.sets[each.cause].is_plain and self.sets[each.cause].included):
                raise StudyError(f"In {name!r}, `cause` must name a set that only lists concepts.")
            if (each.value or each.position) and (each.cohort or not self.keeps_fields(each.of or name)):
                raise StudyError(
                    f"The concept set {name!r} asks for a value or a position, which the episodes of an "
                    "ATLAS definition or of a set with `gap_days` do not have."
                )
        self._count_reads()

    def _count_reads(self) -> None:
        """Refuses a set with too many, if that is soon found. A site finds any other as it compiles."""
        counted = 0
        for name in sorted(self.sets, key=lambda name: self._outline(name).depth):
            counted += sum(len(self._reads.get(each, ())) for each in self.sets[name].operands)
            if counted > _MOST_COUNTED:
                return
            self.reads(name)

    def _check_cohort(self, name: str, cohort: Cohort) -> None:
        if not is_translation(cohort.criteria):
            raise StudyError(
                f"In {name!r}, `translated` is no translation, since no definition has these steps. Give the "
                "export itself, as the key `atlas`."
            )
        own = {codeset_name(key): codeset for key, codeset in cohort.codesets.items()}
        reads = reads_of(cohort.criteria, lambda other: [Read(concepts=other)])
        if not all(read.table and read.concepts in ("", *own) for read in reads):
            raise StudyError(f"The ATLAS definition {name!r} may read only its own codesets.")
        if any(self.codesets[key] != codeset for key, codeset in own.items()):
            raise StudyError(f"{name!r} and another definition give one name to different codesets.")
