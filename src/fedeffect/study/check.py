"""Checks a study against the columns and sites that a network offers, before any site does work."""

from collections.abc import Collection, Mapping

from msgspec import Struct

from fedeffect.study.conditions import Test
from fedeffect.study.model import Coverage, Question, StudyError
from fedeffect.study.roles import conditions, measures, uses
from fedeffect.study.spelling import unknown
from fedeffect.study.table import Kind


class Offer(Struct, frozen=True):
    """One column as a site offers it."""

    kind: Kind
    levels: tuple[str, ...] = ()
    """The text values that enough patients share to be named."""
    complete: bool = False
    """Whether `levels` is every value that the column may hold."""


Catalog = Mapping[str, Collection[Offer]]
"""For each column, what each site that has it offers."""

_HIDDEN = "A site offers only the columns that its policy allows."


def check_columns(question: Question, catalog: Catalog) -> None:
    for _, column in uses(question):
        if column not in catalog:
            raise StudyError(f"{unknown('column', column, catalog)} {_HIDDEN}")
    for role, column in measures(question):
        if _kinds(catalog[column]) == {"text"}:
            raise StudyError(f"Column {column!r} holds text, but the {role.replace('_', '-')} needs numbers.")
    for _, condition in conditions(question):
        for test in condition.tests():
            _check_test(test, catalog[test.column])


def check_sites(coverage: Coverage | None, sites: Collection[str]) -> None:
    for site in coverage.required if coverage else ():
        if site not in sites:
            raise StudyError(unknown("required site", site, sites))


def _kinds(offers: Collection[Offer]) -> set[Kind]:
    return {offer.kind for offer in offers} - {"blank"}


def _check_test(test: Test, offers: Collection[Offer]) -> None:
    kinds = _kinds(offers)
    if len(kinds) != 1:
        return
    test.check_kind(kinds.pop())
    levels = {level for offer in offers for level in offer.levels}
    if test.operator not in ("=", "in") or not levels:
        return
    # A value too rare to be named is still a fair member of a list, so there one known value is enough.
    strangers = [str(constant) for constant in test.constants if constant not in levels]
    complete = all(offer.complete or offer.kind == "blank" for offer in offers)
    if strangers and (complete or len(strangers) == len(test.constants)):
        raise StudyError(unknown(f"{test.column!r} value", strangers[0], levels))
