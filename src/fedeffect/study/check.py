"""Checks a study against the columns and sites that a network offers, before any site does work."""

from collections.abc import Collection, Iterator, Mapping

from msgspec import UNSET, Struct

from fedeffect.study.conditions import ColumnMismatch, Constant, Test
from fedeffect.study.dates import TEMPORAL
from fedeffect.study.model import Question, Study, StudyError
from fedeffect.study.roles import conditions, measures, uses
from fedeffect.study.spelling import unknown
from fedeffect.study.table import USUAL_BLANKS, Kind, fold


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
_READ_AS_BLANK = "That value is read as a blank: test for it with IS NULL, or have sites change `missing`."


def check_columns(question: Question, catalog: Catalog) -> None:
    for _, column in uses(question):
        if column not in catalog:
            raise StudyError(f"{unknown('column', column, catalog)} {_HIDDEN}")
    for role, column in measures(question):
        _check_measure(role, column, _kinds(catalog[column]))
    for _, condition in conditions(question):
        for test in condition.tests():
            _check_test(test, catalog[test.column])


def check_at_site(question: Question, kinds: Mapping[str, Kind], blanks: Collection[str]) -> None:
    """What only a site can tell. `blanks` is the text that it reads as a blank."""
    for role, column in measures(question):
        if kinds.get(column) in TEMPORAL:
            _check_measure(role, column, {kinds[column]})
    for column, value in _sought(question):
        if value in blanks and column in kinds:
            raise ColumnMismatch(f"Column {column!r} cannot match {value!r}. {_READ_AS_BLANK}")


def _sought(question: Question) -> Iterator[tuple[str, Constant]]:
    """The values that a condition looks for, each with its column."""
    for _, condition in conditions(question):
        for test, sign in condition.signed_tests():
            if sign and test.operator in ("=", "in"):
                yield from ((test.column, constant) for constant in test.constants)


def _check_measure(role: str, column: str, kinds: set[Kind]) -> None:
    if kinds and "number" not in kinds:
        held = "text" if "text" in kinds else f"{min(kinds)}s"
        raise ColumnMismatch(
            f"Column {column!r} holds {held}, but the {role.replace('_', '-')} needs numbers."
        )


def check_sites(study: Study, members: Collection[str], withdrawn: Collection[str] = ()) -> None:
    """A study may go on excluding a site that has since withdrawn."""
    named = [("required site", site) for site in (study.coverage.required if study.coverage else ())]
    if study.sites is not UNSET:
        named += [("site", site) for site in study.sites.only]
        named += [("site", site) for site in study.sites.exclude if site not in withdrawn]
    for what, site in named:
        if site not in members:
            raise StudyError(unknown(what, site, members))
    if not any(map(study.includes, members)):
        raise StudyError("[sites] leaves out every site.")


def _kinds(offers: Collection[Offer]) -> set[Kind]:
    return {offer.kind for offer in offers} - {"blank"}


def _check_test(test: Test, offers: Collection[Offer]) -> None:
    kinds = _kinds(offers)
    if len(kinds) != 1:
        return
    levels = {level for offer in offers for level in offer.levels}
    test.check_kind(kinds.pop(), levels)
    if test.operator not in ("=", "in") or not levels or not test.is_of_text:
        return
    # A value too rare to be named is still a fair member of a list, so there one known value is enough.
    strangers = [str(constant) for constant in test.constants if constant not in levels]
    complete = all(offer.complete or offer.kind == "blank" for offer in offers)
    if strangers and (complete or len(strangers) == len(test.constants)):
        if strangers[0] in map(fold, USUAL_BLANKS):
            raise StudyError(f"Column {test.column!r} never holds {strangers[0]!r}. {_READ_AS_BLANK}")
        raise StudyError(unknown(f"{test.column!r} value", strangers[0], levels))
