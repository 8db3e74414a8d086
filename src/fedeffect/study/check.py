"""Checks a study against the columns and sites that a network offers, before any site does work."""

from collections.abc import Collection, Iterator, Mapping, Sequence

from msgspec import UNSET, Struct

from fedeffect.study.codes import as_number
from fedeffect.study.computing import derived_kinds
from fedeffect.study.conditions import ColumnMismatch, Condition, Constant, Test
from fedeffect.study.dates import TEMPORAL
from fedeffect.study.derived import each_written_out
from fedeffect.study.grammar import parse_condition
from fedeffect.study.model import FollowUp, Question, Study, StudyError
from fedeffect.study.roles import condition_of, conditions, every_test, formulas, measures, operands, uses
from fedeffect.study.slips import may_be_a_slip
from fedeffect.study.spelling import some_of, unknown
from fedeffect.study.table import USUAL_BLANKS, Kind, fold


class Offer(Struct, frozen=True):
    """One column as a site offers it."""

    kind: Kind
    levels: tuple[str, ...] = ()
    """The text values that enough patients share to be named."""
    complete: bool = False
    """Whether `levels` are the values of all but too few patients to name."""


Catalog = Mapping[str, Collection[Offer]]
"""For each column, what each site that has it offers."""


class UnknownValue(StudyError):
    """A condition looks for values that the column is not known to have."""

    def __init__(self, column: str, values: Sequence[str], levels: Collection[str]) -> None:
        super().__init__(unknown(f"{column!r} value", values[0], levels))
        self.column = column
        self.unknown = set(values)
        self.levels = set(levels)


_BLANKS = frozenset(map(fold, USUAL_BLANKS))
_HIDDEN = "A site offers only the columns that its policy allows."
_READ_AS_BLANK = "That value is read as a blank: test for it with IS NULL, or have sites change `missing`."


def check_columns(question: Question, catalog: Catalog) -> None:
    derived = formulas(question)
    if taken := derived.keys() & catalog.keys():
        raise StudyError(f"Sites have a column {min(taken)!r}, so a derived one needs another name.")
    for _, column in uses(question):
        if column not in catalog:
            choices = [*catalog, *(question.derived or ())]
            raise StudyError(f"{unknown('column', column, choices)} {_advice(question, column)}")
    if derived:
        catalog = {**catalog, **_derived_offers(question, catalog)}
    for role, column in measures(question):
        _check_measure(role, column, _kinds(catalog[column]))
    for _, test in every_test(question):
        _check_test(test, catalog[test.column])
    if question.follow_up:
        _check_baseline(question, question.follow_up)
    _check_subgroups(question)


def _check_subgroups(question: Question) -> None:
    """The treatment may decide who has a secondary outcome, so the arms of such patients are not alike."""
    secondary, derived = question.secondary_outcomes or (), formulas(question)
    if not (secondary and question.subgroups):
        return
    tested = {
        name: {test.column for test in condition_of(question, text).tests() if test.operator != "blank"}
        for name, text in question.subgroups.items()
    }
    outcomes = each_written_out(map(parse_condition, secondary), derived)
    for text in secondary:
        columns = {text} if question.outcome_type == "continuous" else {*next(outcomes).columns()}
        for name in tested:
            if columns <= tested[name]:
                raise StudyError(
                    f"The subgroup {name!r} depends on the secondary outcome {text!r}, so it chooses "
                    "patients by what happened to them later. Define it by what was known before treatment."
                )


def _check_baseline(question: Question, plan: FollowUp) -> None:
    """Refuses a cohort or a subgroup that is chosen by how its patients' follow-up went."""
    if plan.time in question.covariates:
        raise StudyError(
            f"The covariate {plan.time!r} is the time to the outcome, so it would hide the effect."
        )
    if later := [column for column in plan.endings if column in question.covariates]:
        raise StudyError(f"The covariate {later[0]!r} ends follow-up, so it is not known before treatment.")
    events = (condition_of(question, text) for text in (question.outcome, plan.competing) if text)
    endings = [
        (event.columns()[0], {0.0, 1.0, *(each for test in event.tests() for each in test.constants)})
        for event in events
        if len(event.columns()) == 1
    ]
    for role, condition in conditions(question):
        for test, sign in condition.signed_tests() if role in ("cohort", "subgroup") else ():
            if _selects_by_time(test, sign, plan) or any(_selects_by_ending(test, *each) for each in endings):
                raise StudyError(
                    f"The {role} depends on {test.column!r}, so it chooses patients by what happened to them "
                    "later. To compare those who were still followed at some time, set `follow_up.landmark`."
                )


def _selects_by_time(test: Test, sign: bool, plan: FollowUp) -> bool:
    """A threshold at the very start, as in `days >= 1`, only asks for some time at risk. Keeping the times
    below one that lies past the horizon only drops a code for unknown."""
    if test.column not in plan.endings or test.operator[0] not in "<>":
        return False
    start = plan.landmark or 0.0
    threshold = as_number(str(test.constants[0]))
    keeps_longer = (test.operator[0] == ">") == sign
    is_at_start = threshold <= start + min(1.0, (plan.horizon - start) / 20)
    return not is_at_start and (keeps_longer or threshold <= plan.horizon)


def _selects_by_ending(test: Test, column: str, codes: set[Constant]) -> bool:
    """Leaving out a blank, or a code for unknown, does not."""
    return test.column == column and test.operator in ("=", "flag") and {*test.constants} <= codes


def _advice(question: Question, column: str) -> str:
    if any(name == column for _, name in operands(question)):
        return f"Text goes in 'single quotes'. {_HIDDEN}"
    return "Name a formula in [derived], and use that name." if {*"<>=*/+'"} & {*column} else _HIDDEN


def _derived_offers(question: Question, catalog: Catalog) -> Catalog:
    """Where sites differ in a column's kind, only each of them can tell whether a formula suits it."""
    kinds: dict[str, Kind] = {}
    for _, column in uses(question):
        found = _kinds(catalog[column])
        kinds[column] = found.pop() if len(found) == 1 else "blank"
    derived = formulas(question)
    typed = derived_kinds(derived, kinds)
    return {name: [Offer(typed[name].kind)] for name in typed}


def check_at_site(question: Question, kinds: Mapping[str, Kind], blanks: Collection[str]) -> None:
    """The checks that only a site can make. `blanks` is the text that it reads as a blank."""
    check_measures(question, kinds)
    for column, value in _sought(question):
        if value in blanks and column in kinds:
            raise ColumnMismatch(f"Column {column!r} cannot match {value!r}. {_READ_AS_BLANK}")


def check_measures(question: Question, kinds: Mapping[str, Kind]) -> None:
    for role, column in measures(question):
        if kinds.get(column) in TEMPORAL:
            _check_measure(role, column, {kinds[column]})


def _sought(question: Question) -> Iterator[tuple[str, Constant]]:
    """The values that a condition looks for, each with its column."""
    named = [each for each in formulas(question).values() if isinstance(each, Condition)]
    for condition in (*named, *(condition for _, condition in conditions(question))):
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
        if site in withdrawn and site not in members:
            raise StudyError(f"The {what} {site!r} has withdrawn from the network.")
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
    complete = all(offer.complete or offer.kind == "blank" for offer in offers)
    if test.operator == "like" and levels and complete and not any(map(test.matches, levels)):
        raise StudyError(
            f"No value of {test.column!r} matches its LIKE. It holds {some_of(sorted(levels), 12)}."
        )
    unknown_values = _unregistered(test, levels)
    if 0 < len(unknown_values) < len(test.constants):
        unlisted = levels.difference(test.sought(tuple(sorted(levels))))
        unknown_values = [each for each in unknown_values if each in _BLANKS or may_be_a_slip(each, unlisted)]
    if unknown_values:
        if unknown_values[0] in _BLANKS:
            raise StudyError(f"Column {test.column!r} never holds {unknown_values[0]!r}. {_READ_AS_BLANK}")
        raise UnknownValue(test.column, unknown_values, levels)


def _unregistered(test: Test, levels: Collection[str]) -> list[str]:
    if test.operator not in ("=", "in") or not levels or not test.is_of_text:
        return []
    sought = zip(map(str, test.constants), test.sought(tuple(sorted(levels))), strict=True)
    return [written for written, value in sought if value not in levels]


def unregistered_words(question: Question, catalog: Catalog) -> dict[str, list[str]]:
    """By column, the members of lists that `check_columns` lets pass, since they may only be rare."""
    found: dict[str, list[str]] = {}
    for _, test in every_test(question):
        levels = {level for offer in catalog.get(test.column, ()) for level in offer.levels}
        for word in _unregistered(test, levels):
            found.setdefault(test.column, []).append(word)
    return found
