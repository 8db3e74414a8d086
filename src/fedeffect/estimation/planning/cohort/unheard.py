"""What a plan must allow for at a site that missed the Profile round, since it may still be scored.

Its registration describes its whole table and not the cohort. So it adds blanks, levels and missing outcomes
to the encoding, but has no say in a number's scale.
"""

from msgspec import Struct

from fedeffect.estimation.messages.cohort.description import Description, Kind
from fedeffect.estimation.planning.cohort.registered import RegisteredSite
from fedeffect.study.derived import sources
from fedeffect.study.model import Question
from fedeffect.study.roles import formulas, uses


class Unheard(Struct, frozen=True):
    rows: int
    may_lack_outcomes: bool
    described: tuple[Description, ...]
    """For each of the question's described columns, unless the standing encoding has them already."""

    @classmethod
    def of(cls, question: Question, site: RegisteredSite, is_encoded: bool) -> "Unheard":
        outcomes = (column for role, column in uses(question) if role == "outcome")
        return cls(
            site.rows,
            any(_described(question, site, column).blanks for column in outcomes),
            () if is_encoded else tuple(_described(question, site, name) for name in question.described),
        )


def _described(question: Question, site: RegisteredSite, column: str) -> Description:
    """Where the site has registered no description, one that says only how often the column may be blank."""
    if column in (derived := formulas(question)):
        parts = [_described(question, site, name) for name in sources([column], derived)]
        share = max((part.blanks / max(part.patients, 1) for part in parts), default=0.0)
        return Description(Kind.BLANK, site.rows, round(share * site.rows))
    is_lacking = site.columns is not None and column not in site.columns
    return site.description(column) or Description(Kind.BLANK, site.rows, site.rows if is_lacking else 1)
