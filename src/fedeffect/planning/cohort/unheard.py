"""What a plan must allow for at a site that missed the Profile round, since it may still be scored.

Its registration describes its whole table and not the cohort. So it adds blanks, levels and missing outcomes
to the encoding, and votes on a number's units, but has no say in its range.
"""

import dataclasses
import math
from collections.abc import Iterator

from msgspec import Struct
from msgspec.structs import replace

from fedeffect.messages.cohort.description import Description, Kind
from fedeffect.messages.cohort.profile_summary import Profile
from fedeffect.planning.cohort.consensus import typical_of
from fedeffect.planning.cohort.derived_scale import as_number
from fedeffect.planning.cohort.registered import RegisteredSite, RegisteredSites
from fedeffect.study.derived import Formulas, behind, sources
from fedeffect.study.formulas import Operation, names, nodes
from fedeffect.study.model import Question
from fedeffect.study.roles import formulas, uses

_PARTIAL = ("/", "ln", "sqrt")


class Unheard(Struct, frozen=True):
    site: str
    rows: int
    may_lack_outcomes: bool
    described: tuple[Description, ...]
    """The question's described columns and any continuous outcome, unless the standing encoding has them."""

    @classmethod
    def of(cls, question: Question, name: str, site: RegisteredSite, is_encoded: bool) -> "Unheard":
        outcomes = (column for role, column in uses(question) if role == "outcome")
        columns = [*question.described, *[question.outcome] * (question.outcome_type == "continuous")]
        return cls(
            name,
            site.rows,
            any(_described(question, site, column).blanks for column in outcomes),
            () if is_encoded else tuple(_described(question, site, column) for column in columns),
        )


class Conversion(Struct, frozen=True):
    """Takes one site's values of a described column to the units of most sites, heard or not."""

    site: str
    column: int
    gain: float
    shift: float

    def of_profile(self, profile: Profile) -> Profile:
        columns = [*profile.covariates]
        own = columns[self.column]
        cuts = tuple(cut * self.gain + self.shift for cut in own.cuts)
        columns[self.column] = replace(own, cuts=cuts, width=own.width * self.gain)
        return dataclasses.replace(profile, covariates=tuple(columns))


def conversions(question: Question, registered: RegisteredSites) -> Iterator[Conversion]:
    """Without these, a site in other units would set the network's if few others had answered."""
    for index, column in enumerate(question.described):
        for site, (gain, shift) in registered.once(_in_other_units, column).items():
            yield Conversion(site, index, gain, shift)


def _in_other_units(registered: RegisteredSites, column: str) -> dict[str, tuple[float, float]]:
    tables = {site: own for site, own in registered.descriptions(column).items() if own.kind == Kind.NUMBER}
    if not tables:
        return {}
    typical = typical_of([*tables.values()])
    others = {site: own for site, own in tables.items() if typical.in_other_units(own.centre, own.spread)}
    return {site: typical.conversion(own.centre, own.spread) for site, own in others.items()}


def _described(question: Question, site: RegisteredSite, column: str) -> Description:
    """Where the site has registered no description, one that may say only how often the column is blank."""
    if column in (derived := formulas(question)):
        parts = {name: _described(question, site, name) for name in sources([column], derived)}
        share = max((part.blanks / max(part.patients, 1) for part in parts.values()), default=0.0)
        blanks = max(math.ceil(share * site.rows), int(_makes_blanks(column, derived)))
        number = as_number(column, derived, parts, site.rows, blanks)
        return number or Description(Kind.BLANK, site.rows, blanks)
    is_lacking = site.columns is not None and column not in site.columns
    known = site.description(column) or site.declared.get(column)
    return known or Description(Kind.BLANK, site.rows, site.rows if is_lacking else 1)


def _makes_blanks(column: str, derived: Formulas) -> bool:
    """Whether it can be blank where its sources are not. No registration shows every zero or negative."""
    steps = (node for name in behind(column, derived) if name in derived for node in nodes(derived[name]))
    return any(
        isinstance(step, Operation) and step.operator in _PARTIAL and names(step.operands[-1])
        for step in steps
    )
