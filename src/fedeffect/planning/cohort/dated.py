"""Which of a study's covariates are dates, by what the sites have registered."""

from contextlib import suppress

from fedeffect.messages.cohort.description import Kind
from fedeffect.planning.cohort.registered import RegisteredSites
from fedeffect.study import table
from fedeffect.study.computing import derived_kinds
from fedeffect.study.conditions import ColumnMismatch
from fedeffect.study.derived import sources
from fedeffect.study.model import Question
from fedeffect.study.roles import formulas


def dated_covariates(question: Question, registered: RegisteredSites) -> tuple[int, ...]:
    derived = formulas(question)
    kinds = {name: _kind(name, registered) for name in sources(question.covariates, derived)}
    with suppress(ColumnMismatch):  # the sites will say what is wrong with the formula
        kinds |= {name: each.kind for name, each in derived_kinds(derived, kinds).items()}
    return tuple(at for at, name in enumerate(question.covariates) if kinds.get(name) == "date")


def _kind(column: str, registered: RegisteredSites) -> table.Kind:
    """As the largest site that has any values holds it."""
    for site in registered.sites.values():
        description = site.description(column)
        if description is None or description.kind == Kind.BLANK:
            continue
        if description.kind == Kind.TEXT:
            return "text"
        profile = site.profile(column) if description.kind == Kind.NUMBER else None
        return (profile and profile.tally.temporal) or "number"
    return "blank"
