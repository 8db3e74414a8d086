"""A series: one file that holds a main study, other outcomes, and variants that are run for each outcome.

A screen has all of those for each pair of its arms.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Any

import msgspec
from msgspec import UNSET, UnsetType, structs

from fedeffect.study.changes import CHOOSING, REMOVED, Edits, changed, with_its_time, with_outcome
from fedeffect.study.differences import differences
from fedeffect.study.formulas import ColumnReference, spelt
from fedeffect.study.grammar import as_term
from fedeffect.study.meanings import Meanings, meanings, outdated, subjects, table_in
from fedeffect.study.model import Study, StudyError, Terms
from fedeffect.study.omop.checks import unused_sets, without_others_sets
from fedeffect.study.omop.design import design_of
from fedeffect.study.omop.measures import measures_behind
from fedeffect.study.omop.sets import as_set, set_in_words
from fedeffect.study.other_outcomes import other_outcomes
from fedeffect.study.pair import Pair
from fedeffect.study.parse import MAX_NAME_LENGTH, MAX_NOISE, MAX_TITLE_LENGTH, check_placed, parse_member
from fedeffect.study.roles import reads, subgroup_families, uses
from fedeffect.study.screens import Comparison, Document, check_keeps_arms, comparisons, is_screen
from fedeffect.study.spelling import unknown
from fedeffect.study.strict import convert
from fedeffect.study.table import fold
from fedeffect.study.terms import TIME_UNITS, terms_of
from fedeffect.study.writing import as_written

MAIN = "main"
MAX_MEMBERS = 500  # a judgement, which bounds the work that one file can ask for
MAX_ESTIMATES = 100_000  # and one which bounds the size of its table
SECTIONS = ("outcomes", "variants")

_OUTCOME_KEYS = (
    "outcome",
    "concepts",
    "measures",
    "secondary_outcomes",
    "outcome_type",
    "outcome_bounds",
    "secondary_bounds",
    "follow_up",
    "derived",
    "negative_controls",
    "labels",
)
_TIMED = {"horizon", "landmark", "treatment_time", "competing_time", "times", "on_treatment"}
"""The keys of [follow_up] that are in the unit of its `time`."""
_MEASURING = {"outcome", "outcome_type", "outcome_bounds", "derived"}
"""The keys by which another outcome can be on a scale of its own."""
_PAIRS_CHECKED = 15
_VARIANTS_PER_NOISE = 8
"""Each so many variants add 1 to `noise`; journal/series.md checks that they fit a budget."""


@dataclass(frozen=True)
class SeriesMember:
    name: str
    study: Study
    changes: tuple[str, ...]
    """How it differs from the first study of its outcome, or that one from the main study."""
    measure: str
    """Members with the same one share a forest plot."""
    pair: Pair | None


def is_series(document: Document) -> bool:
    return is_screen(document) or any(section in document for section in SECTIONS)


def check_series(document: Document) -> None:
    """Raises what `parse_series` would for the file or for its first few pairs, which is far quicker."""
    parse_series(document, pairs=_PAIRS_CHECKED)


def parse_series(document: Document, pairs: int | None = None) -> list[SeriesMember]:
    """The main study comes first. An error in any of them names that one."""
    compared = comparisons(document)
    outcomes = _section(document, "outcomes", _OUTCOME_KEYS)
    variants = _section(document, "variants", (*Study.__struct_fields__, *Edits.__struct_fields__))
    count = len(compared) * (1 + len(outcomes)) * (1 + len(variants))
    if count > MAX_MEMBERS:
        raise StudyError(f"The file makes {count:,} studies, but a series may have at most {MAX_MEMBERS}.")
    for name, variant in variants.items() if is_screen(document) else ():
        check_keeps_arms(name, variant)
    if (
        pairs is None and len(compared) > _PAIRS_CHECKED
    ):  # so that one with too many estimates is refused soon
        parse_series(document, pairs=1)
    members = [member for each in compared[:pairs] for member in _members(each, outcomes, variants)]
    for name, copies in Counter(fold(member.name) for member in members).items():
        if copies > 1:
            raise StudyError(f"Two studies of the series would be called {name!r}. Rename one.")
    estimates = sum(1 + len(other_outcomes(member.study)) for member in members)
    estimates = estimates * len(compared) // len(compared[:pairs])
    if estimates > MAX_ESTIMATES:
        raise StudyError(
            f"The file's studies have {estimates:,} outcomes and negative controls in all, but a series may "
            f"have at most {MAX_ESTIMATES:,}."
        )
    studies = without_others_sets([member.study for member in members])
    return [replace(member, study=study) for member, study in zip(members, studies, strict=True)]


def _members(
    comparison: Comparison, outcomes: Mapping[str, Document], variants: Mapping[str, Document]
) -> list[SeriesMember]:
    document, pair = comparison.document, comparison.pair
    base = {key: value for key, value in document.items() if key not in SECTIONS}
    if misplaced := [key for key in base if key in Edits.__struct_fields__]:
        raise StudyError(
            f"Unknown key {misplaced[0]!r} at the top of the file. A variant is [variants.NAME]."
        )
    main = _parsed(base, comparison.in_an_arm)
    members = []
    firsts: dict[str, Study] = {}  # of each outcome
    read: dict[tuple[str, str], set[str]] = defaultdict(set)  # derived columns, by section and name
    used: dict[tuple[str, str], set[str]] = defaultdict(set)  # and concept sets
    is_followed = main.follow_up or any("follow_up" in each for each in outcomes.values())
    outcomes = {"": {}, **{name: with_its_time(base, each) for name, each in outcomes.items()}}
    labelled = {name: _labelled(base, outcomes, each) for name, each in {"": {}, **variants}.items()}
    for outcome, of_outcome in outcomes.items():
        for variant in labelled:
            of_variant = labelled[variant][outcome]
            name = ", ".join(filter(None, (pair.name if pair else "", outcome, variant))) or MAIN
            has_follow_up = {**of_outcome, **of_variant}.get("outcome_type", main.outcome_type) == "survival"
            is_partial = is_followed and not has_follow_up and table_in(of_variant, "follow_up")
            if is_partial and of_variant.pop("follow_up").keys() & CHOOSING:
                continue
            if outcome and "outcome" in of_variant:  # it would not be a study of this outcome
                continue
            if "outcome_bounds" in of_variant and of_outcome.keys() & _MEASURING:
                continue
            timed = _TIMED & table_in(of_variant, "follow_up").keys()
            if timed and _in_other_units(main, firsts[outcome]):  # its times are in the main study's unit
                continue
            if not (outcome or variant):
                firsts[outcome] = main
                read["outcomes", outcome] = {*(main.derived or ())}
                members.append(_member(name, main, main.title, (), pair))
                continue
            try:
                written = changed(with_outcome(base, of_outcome), of_variant)
                study = _parsed(written, comparison.in_an_arm)
                first = firsts.setdefault(outcome, study)
                if not _defining(first, of_outcome) <= _defining(study, of_outcome):  # it is another outcome
                    continue
                if is_partial and (study.question(), study.coverage) == (first.question(), first.coverage):
                    continue
                origin = first if variant else main
                _check_units(origin, study, of_variant or of_outcome)
            except StudyError as error:
                raise StudyError(f"In {name!r}: {error}") from None
            said = tuple(differences(origin, study))
            study = _marking_redefined(study, base, written)
            for entry in (("outcomes", outcome), ("variants", variant)):
                read[entry] |= {*(study.derived or ())}
                used[entry] |= {*(study.concepts or ())} - {*(unused_sets(study) if study.is_omop else ())}
            if variant and "noise" not in base.keys() | of_variant.keys():
                study = structs.replace(study, noise=_noise(study, len(variants)))
            members.append(_member(name, study, main.title, said, pair, of_variant.get("title")))
    check_placed(base, set().union(*read.values()))
    _check_are_read(document, "derived", "column", read)
    if not pair:  # a set may be another pair's
        _check_are_read(document, "concepts", "concept set", used)
    return members


def _member(
    name: str,
    study: Study,
    of_series: str,
    changes: tuple[str, ...],
    pair: Pair | None,
    title: str | None = None,
) -> SeriesMember:
    title = title or ": ".join(filter(None, (of_series, name)))
    study = structs.replace(study, title=title[-MAX_TITLE_LENGTH:])
    if pair:
        arms = structs.replace(study.labels or Terms(), treated=pair.target, control=pair.comparator)
        study = structs.replace(study, labels=arms)
    return SeriesMember(name, study, changes, measure_of(study), pair)


def _labelled(
    base: Document, outcomes: Mapping[str, Document], variant: Document
) -> dict[str, dict[str, Any]]:
    """The variant for each outcome, with those of its labels that name something in that outcome's study.

    A label names the first thing that the variant redefines under it, or else the main study's.
    """
    found = {outcome: dict(variant) for outcome in outcomes}
    labels = table_in(variant, "labels")
    meant: dict[str, Meanings] = {}
    redefined: Meanings = {}
    for outcome in outcomes if labels else ():
        with suppress(StudyError):  # which the study's own turn reports, with its name
            before = with_outcome(base, outcomes[outcome])
            keys = variant.keys() - ({"follow_up"} - before.keys() if outcome else set())
            after = changed(before, {key: value for key, value in variant.items() if key in keys})
            meant[outcome] = meanings(after)
            redefined = {key: meant[outcome][key] for key in outdated(meanings(before), after)} | redefined
    named = meant.get("", {}) | redefined
    for outcome, its in meant.items():
        found[outcome]["labels"] = {
            key: text for key, text in labels.items() if its.get(key) == named.get(key)
        }
    return found


def _check_are_read(
    document: Document, key: str, what: str, read: Mapping[tuple[str, str], set[str]]
) -> None:
    """A section that redefines what nothing reads would pass for a change, and make none."""
    for (section, name), used in read.items():
        given = table_in(document[section][name], key) if name else {}
        for unused in sorted({fold(each) for each in given if given[each] != REMOVED} - used):
            raise StudyError(
                f"[{section}.{name}] defines a {what} that none of its studies reads. "
                + unknown("derived column" if key == "derived" else what, unused, used)
            )


def _parsed(document: Document, in_an_arm: str | None) -> Study:
    """The arms' condition comes first in the cohort, whatever a variant has made of the rest.

    With a landmark, a patient is in an arm only if she had started it by then.
    """
    if in_an_arm is None:
        return parse_member(document)
    study, terms = convert(document, Study, StudyError), [in_an_arm]
    if (plan := study.follow_up) and plan.treatment_time and plan.landmark is not None:
        terms.append(f"{spelt(ColumnReference(fold(plan.treatment_time)))} <= {plan.landmark:.15g}")
    if study.cohort is not None:
        terms.append(as_term(study.cohort))
    return parse_member({**document, "cohort": " AND ".join(terms)})


def _defining(study: Study, outcome: Document) -> set[tuple[str, object]]:
    """What an [outcomes] section sets, of all that the study's outcome is worked out from."""
    behind = {name for role, name in reads(study.question()) if role in ("outcome", "follow_up")}
    own = behind.intersection(map(fold, table_in(outcome, "derived")))
    found: set[tuple[str, object]] = {each for each in (study.derived or {}).items() if each[0] in own}
    if study.follow_up and "time" in table_in(outcome, "follow_up"):
        found.add(("follow_up.time", study.follow_up.time))
    if study.is_omop:
        design = design_of(study)
        own = {*map(fold, table_in(outcome, "concepts"))}
        for name in own & design.with_settings(design.outcomes):
            concepts = as_set((study.concepts or {})[name])
            keys = msgspec.to_builtins(concepts) | {"include": concepts.included}
            found |= {(f"concepts.{name}.{key}", msgspec.json.encode(value)) for key, value in keys.items()}
    return found


def _in_other_units(origin: Study, study: Study) -> bool:
    units = {terms_of(each).time_unit.lower() for each in (origin, study)}
    return len(units.intersection(TIME_UNITS)) > 1


def _check_units(origin: Study, study: Study, changes: Document) -> None:
    """A time that is inherited would be read in the new unit."""
    if not _in_other_units(origin, study):
        return
    given = table_in(changes, "follow_up")
    for key, value in as_written(study)["follow_up"].items():
        restated = {*map(fold, table_in(given, key))}
        is_given = restated.issuperset(map(fold, value)) if isinstance(value, dict) else key in given
        if key in _TIMED and not is_given:
            old, new = (terms_of(each).time_unit for each in (origin, study))
            raise StudyError(
                f"Its time is in {new}, but `follow_up.{key}` would stay in {old}. Give all of that in {new} "
                "too" + (", or set `secondary_outcomes = []`." if key == "times" else ".")
            )


def _marking_redefined(study: Study, base: Document, written: Document) -> Study:
    """A result does not go by a name that means something else in the main study, unless it says so."""
    before, now, given = subjects(base), subjects(written), study.labels or Terms()
    named = {"treated", "control", "outcome"} if study.is_omop else {"outcome"}
    marked = {
        label: f"{getattr(terms_of(study), label)[: MAX_NAME_LENGTH // 2]} as redefined"
        for label in named & outdated(meanings(base), written)
        if fold(before[label]) == fold(now[label]) and not getattr(given, label)
    }
    return structs.replace(study, labels=structs.replace(given, **marked)) if marked else study


def _section(document: Document, section: str, keys: tuple[str, ...]) -> dict[str, Document]:
    entries = document.get(section, {})
    if not isinstance(entries, dict) or not all(isinstance(entry, dict) for entry in entries.values()):
        raise StudyError(f"Write each of the {section} as a section, [{section}.NAME], with its own keys.")
    for name, entry in entries.items():
        if not 0 < len(name.strip()) <= MAX_NAME_LENGTH // 2:
            raise StudyError(f"Each name in [{section}] must have 1 to {MAX_NAME_LENGTH // 2} characters.")
        if not entry:
            raise StudyError(f"[{section}.{name}] changes nothing.")
        for key in entry:
            if key not in keys:
                raise StudyError(unknown(f"[{section}.{name}] key", key, keys))
    return entries


def measure_of(study: Study) -> str:
    """The label of its forest plot."""
    return f"{'Mean' if study.outcome_type == 'continuous' else 'Risk'} difference in {study.outcome}"


def outcome_definition(study: Study) -> str:
    """What tells its outcome from another of the same name."""
    if study.measures:
        read = measures_behind(study, study.outcome, is_number=study.outcome_type == "continuous")
        return "; ".join(_measure_definition(study, name) for name in read)
    if study.is_omop:
        return f"concepts {set_in_words(as_set((study.concepts or {})[study.outcome]), str)}"
    main = structs.replace(study.question(), secondary_outcomes=UNSET)
    behind = {name for role, name in reads(main) if role == "outcome"}
    return "; ".join(
        f"{name} is {text}" for name, text in sorted((study.derived or {}).items()) if name in behind
    )


def _measure_definition(study: Study, name: str) -> str:
    design = design_of(study)
    each = design.lookbacks[name]
    concepts = set_in_words(design.concepts[each.concepts], str)
    return f"{each.take} on days {each.days[0]} to {each.days[1]} of concepts {concepts}"


def _noise(study: Study, variants: int) -> int | UnsetType:
    """The `noise` at which so many variants fit a privacy budget, even if they differ by one patient.

    A column that both gives the outcome and picks patients is charged for each, so the variants count twice.
    They count half as much again if subgroups or modifiers add sums that each patient is in. Subgroups
    that need models of their own add a quarter to all of it, or half if they are on several columns.
    """
    read = uses(study.question())
    outcomes = {column for role, column in read if role in ("outcome", "follow_up")}
    picking = {column for role, column in read if role in ("cohort", "treatment", "subgroup")}
    charges = 1.5 if study.subgroups or study.modifiers else 1.0
    charges += not outcomes.isdisjoint(picking)
    usual = min(1 + charges * variants / _VARIANTS_PER_NOISE, 4 * min(charges, 2.0))
    factor = min(int(usual * (1 + min(len(subgroup_families(study.question())), 2) / 4)), MAX_NOISE)
    return factor if factor > 1 else UNSET
