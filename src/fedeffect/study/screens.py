"""A screen lists arms in place of one treatment. Its series has the same studies for every pair of them."""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import combinations
from typing import Any

from msgspec import Struct

from fedeffect.study.formulas import ColumnReference, spelt
from fedeffect.study.grammar import as_term, parse_formula
from fedeffect.study.model import Study, StudyError
from fedeffect.study.pair import Pair
from fedeffect.study.strict import convert
from fedeffect.study.table import fold

MAX_ARMS = 32  # whose 496 pairs fit in a series
MAX_ARM_LENGTH = 100

Document = Mapping[str, Any]


@dataclass(frozen=True)
class Comparison:
    """The file as it would be written for one pair. `in_an_arm` is joined to the cohort of each study."""

    document: Document
    pair: Pair | None = None
    in_an_arm: str | None = None


class _FlatArms(Struct):
    arms: tuple[str | int, ...] | dict[str, str]
    treatment: str | None = None


class _DrugArms(Struct):
    arms: tuple[str, ...]


def is_screen(document: Document) -> bool:
    design = document.get("new_users")
    return "arms" in document or (isinstance(design, dict) and "arms" in design)


def comparisons(document: Document) -> list[Comparison]:
    """One for each pair, in which the arm that is listed first is the target. Any other file has just one."""
    if not is_screen(document):
        return [Comparison(document)]
    if "arms" not in document:
        return _of_drugs(document)
    if document.keys() & {"new_users", "entry", "concepts"}:
        raise StudyError("In a study of OMOP tables, `arms` is a key of [new_users], and lists concept sets.")
    given = convert({key: document.get(key) for key in ("arms", "treatment")}, _FlatArms, StudyError)
    rest = {key: value for key, value in document.items() if key != "arms"}
    if not isinstance(given.arms, dict):
        return _of_levels(rest, given.treatment, given.arms)
    if given.treatment is not None:
        raise StudyError("[arms] takes the place of `treatment`. Remove that key.")
    return _of_conditions(rest, given.arms)


def check_keeps_arms(name: str, variant: Document) -> None:
    design = variant.get("new_users")
    if "treatment" in variant or (isinstance(design, dict) and design.keys() & {"target", "comparator"}):
        raise StudyError(f"[variants.{name}] cannot change the arms, since it is run for every pair of them.")


def _of_drugs(document: Document) -> list[Comparison]:
    design = dict(document["new_users"])
    arms = convert({"arms": design.pop("arms")}, _DrugArms, StudyError).arms
    if design.keys() & {"target", "comparator"}:
        raise StudyError("In [new_users], `arms` takes the place of `target` and `comparator`. Remove those.")
    return [
        Comparison(
            {**document, "new_users": design | {"target": pair.target, "comparator": pair.comparator}}, pair
        )
        for pair in _pairs(arms)
    ]


def _of_levels(document: Document, column: str | None, levels: Sequence[str | int]) -> list[Comparison]:
    if column is None or not isinstance(parse_formula(column), ColumnReference):
        raise StudyError("`arms` lists values of a column, so `treatment` must be that column's name alone.")
    literals = {str(level): spelt(level) if isinstance(level, str) else str(level) for level in levels}
    found = []
    for pair in _pairs([str(level) for level in levels]):
        target = literals[pair.target]
        in_an_arm = f"{column} IN ({target}, {literals[pair.comparator]})"
        found.append(Comparison({**document, "treatment": f"{column} = {target}"}, pair, in_an_arm))
    return found


def _of_conditions(document: Document, conditions: Mapping[str, str]) -> list[Comparison]:
    """A patient who is in both arms of a pair is left out of it."""
    pairs = _pairs(list(conditions))
    terms: dict[str, str] = {}
    for name in sorted(conditions.keys() & {*Study.__struct_fields__} - {*document, "treatment"}):
        raise StudyError(f"`{name}` is under [arms]. Move it above the file's first section, or rename it.")
    for name, text in conditions.items():
        try:
            term = as_term(text)
        except StudyError as error:
            raise StudyError(f"In the arm {name!r}: {error}") from None
        if term in terms.values():
            raise StudyError(f"The arm {name!r} has the same condition as an earlier one.")
        terms[name] = term
    found = []
    for pair in pairs:
        target = terms[pair.target]
        comparator = terms[pair.comparator]
        in_an_arm = f"({target} OR {comparator}) AND NOT ({target} AND {comparator})"
        treatment = f"{target} AND NOT ({comparator})"  # so that both arms' columns have that role
        found.append(Comparison({**document, "treatment": treatment}, pair, in_an_arm))
    return found


def _pairs(arms: Sequence[str]) -> list[Pair]:
    if not 2 <= len(arms) <= MAX_ARMS:
        raise StudyError(f"`arms` has {len(arms):,} entries, but must have 2 to {MAX_ARMS}.")
    for name, count in Counter(map(fold, arms)).items():
        if not 0 < len(name) <= MAX_ARM_LENGTH:
            raise StudyError(f"Each name in `arms` must have 1 to {MAX_ARM_LENGTH} characters.")
        if count > 1:
            raise StudyError(f"`arms` lists {name!r} twice.")
    return [Pair(target, comparator) for target, comparator in combinations(arms, 2)]
